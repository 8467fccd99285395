# A program in a session or pid namespace of its own failed unseen

- **Found by.** A model tester.
- **Showed.** Behind `setsid -w`, or with `pset task` in a container, a spare exited with 9 after the end, and the job
  got 0.
- **Cause.** The daemon tied a process to its task by `getsid` alone.
- **Fix.** It also goes by ancestry and label, and translates ids into the supervisor's namespace. The supervisor
  watches the program's session too.
- **Cost.** On a node with tasks, an attach reads one file of `/proc` for the program and for each wrapper.
- **Test.** `test_a_program_in_a_session_of_its_own_is_still_its_tasks`,
  `test_a_task_in_a_pid_namespace_knows_its_program`.

# A launcher exited with 1 after its job had ended with 0

- **Found by** a model tester of the core.
- **Showed.** A daemon came back on an empty directory just after the job's end. Its launcher waited
  for `--patience`, said that it couldn't tell the status, and exited with 1.
- **Cause.** Peers give such a daemon the job's status, but no log. It passed that on to its
  processes and to `pset wait`, and hung up on its supervisors as on another run's.
- **Fix.** The daemon gives the status to a supervisor that names that job's id, before it hangs up.
  The supervisor takes it as it takes an end note.
- **Test.** `test_a_launcher_learns_the_status_from_a_daemon_that_is_back_empty`, seen to fail
  without the fix.
  `test_a_task_learns_the_end_from_a_daemon_that_is_back_empty` shows the same for `pset task`.
- **Cost.** None. A daemon that is back after all its peers have gone still has no status to tell.

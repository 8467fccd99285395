# An end by exits waited for its own task

- **Found by** a model tester.
- **Showed as** a hang of `pset task -- sh -c './model; pset end --by-exits'`.
- **Cause.** The command waits for every task's exit.
- **Fix.** It is refused in a task. A provisional 0 instead would cut off working members, and hide earlier failures.
- **Cost.** None: such a job used to get 1.
- **Test.** `test_a_task_is_refused_a_wait_for_its_own_exit`.

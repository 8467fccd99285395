# An end by exits cut off an added member

- **Found by.** A model tester.
- **Showed.** The first launch finished before a task that had filled a vacancy. The job got 134, and that task was
  killed.
- **Cause.** `pset run` and `pset end --by-exits` did not ask who else lived, and `run` ignored logged exits.
- **Fix.** Both wait while a member works, and use one verdict.
- **Cost.** `pset end --by-exits` may wait.
- **Test.** `test_pset_run_waits_for_an_added_member_and_counts_its_exit`.

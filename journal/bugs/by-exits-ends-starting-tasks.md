# `pset end --by-exits` ended a job whose tasks were starting

- **Found by** a model tester.
- **Showed as** status 1, "every process has exited", before any had attached.
- **Cause.** Only members and their awaited exits made it wait.
- **Fix.** It also waits while a rank is yet to come and some task has a stake.
- **Cost.** For a rank that nobody starts, it can wait until `startup_limit`.
- **Test.** `test_no_end_by_exits_comes_while_a_task_has_yet_to_attach`.

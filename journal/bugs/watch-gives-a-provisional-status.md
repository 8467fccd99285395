# `pset watch` gave 0 for a job that failed

- **Found by** a model tester.
- **Showed as** `{"ended":0}` when a task called `pset_end(0)` and then exited with 9.
- **Cause.** It printed the provisional end that processes get.
- **Fix.** It waits for the final status. In a rank, for which that status waits, it says `ending`.
- **Cost.** It returns later.
- **Test.** `test_watch_gives_the_final_status_and_not_the_provisional_one`.

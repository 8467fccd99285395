# An idle spare's exit gave 0 to a job whose members had all crashed

- **Found by.** A model tester, by reading.
- **Showed.** All sets could shrink, so no rank had to be finished.
- **Cause.** Any exit with 0 counted as work done.
- **Fix.** Some holder of a rank must have finished it.
- **Cost.** None.
- **Test.** `test_an_idle_spares_exit_does_not_finish_a_job_whose_members_all_crashed`.

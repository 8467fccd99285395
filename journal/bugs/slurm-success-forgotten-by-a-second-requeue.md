# A job that had succeeded ran again after a second requeue

- **Found by** a model tester.
- **Showed as** rank 0 in two runs.
- **Cause.** Only the last run's success was looked for.
- **Fix.** Any earlier run's counts.
- **Cost.** None.
- **Test.** `test_a_success_of_any_earlier_run_stands`.

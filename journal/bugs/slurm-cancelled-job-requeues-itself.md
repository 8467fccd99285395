# A job that was cancelled during pset init requeued itself

- **Found by** a model tester.
- **Showed as** a cancelled job that ran.
- **Cause.** `srun`'s failure passed for a bad node's.
- **Fix.** Only a running job is requeued.
- **Cost.** Status 75 after the time limit's SIGTERM requeues nothing either.
- **Test.** `test_a_job_that_is_cancelled_as_it_begins_stays_cancelled`.

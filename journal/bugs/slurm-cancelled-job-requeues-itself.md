# A job that was cancelled during pset init requeued itself

- **Found by** a model tester.
- **Showed as** a cancelled job that ran.
- **Cause.** `srun`'s failure passed for a bad node's.
- **Fix.** Only a running job is requeued.
- **Test.** `test_a_job_that_is_cancelled_as_it_begins_stays_cancelled`.
- **At the time limit** the job is completing too, and at first 75 no longer requeued it. Slurm's reason tells the two apart: `test_a_job_that_ends_with_75_at_its_time_limit_is_requeued`.

# With the MPI library, a job that could not go on never ended

- **Found by** a model tester.
- **Showed.** A rank was killed after others had left. One launcher exited with 0, and the rest waited for ever. So did all launchers of a shrinking set that had died out.
- **Cause.** A launcher whose ranks had exited gave 0 without the job's status, and only the last leave could end the job.
- **Fix.** Such a launcher stays. Every launcher runs `DeadEnds`, which ends the job with a failure once a loss can no longer be made up for by a meeting.
- **Test.** `test_a_loss_after_others_have_left_fails_the_job`, `test_a_launcher_whose_ranks_have_left_waits_for_the_jobs_status` and `test_a_job_fails_whose_ranks_all_exit_without_leaving`.
- **Cost.** An operator can no longer refill such a set.

# Open: a Slurm job whose only node is set down after `pset_end` runs again

- **Found by** a model tester.
- **Showed as** a second run of a job whose ranks were writing results.
- **Cause.** Slurm itself requeues a job that loses all its nodes. The next run reads the saved logs only [after a shutdown](slurm-shutdown-waits-for-saved-logs.md).
- **No fix was tried.** It could read them after every requeue, but would then have to tell Slurm's requeue from that of a user who wants another run.
- **Test.** `test_a_job_whose_only_node_is_set_down_as_it_writes_results_does_not_run_again`, expected to fail.

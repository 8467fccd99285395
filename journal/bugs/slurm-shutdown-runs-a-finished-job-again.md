# A shutdown of a Slurm job's first node ran a finished job again

- **Found by** a model tester. It came with [the requeue after a shutdown](slurm-first-node-shut-down.md).
- **Showed as** a second run of a job whose ranks were writing results after `pset_end`.
- **Cause.** The script looked for `_pset.ended`, which marks only the final end, and only on its own node. A stall after `pset_end`, as when one of two nodes fails, requeued too, already in 0.5.0.
- **Fix.** Every requeue without a final status first looks for an end, even a provisional one, in this node's log and in all saved ones. After a shutdown [the next run reads the saved ones](slurm-shutdown-waits-for-saved-logs.md). The record of a commit lags by a second, so `pset log` now says if one of the entries beyond it ends the job. Without that, 11 of 108 runs still requeued.
- **A failed attempt** read the log without `--all`, which hides the provisional end.
- **Cost.** Such a job fails, though another run might have written its results. A requeue waits while up to five logs are read.
- **Limit.** An end that is in none of those logs is not seen.
- **Test.** `test_a_job_that_is_killed_as_it_writes_results_neither_runs_again_nor_succeeds`, `test_a_finished_job_does_not_run_again_though_its_first_node_lacks_the_end`, `test_a_copy_tells_of_an_end_whose_commit_it_has_not_recorded`.

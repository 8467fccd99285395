# A Slurm job failed if its first node was set down while alive

- **Found by** a model tester.
- **Showed as** a failed job that was not requeued.
- **Cause.** Slurm kills the script, fails the job for that, and so kills the stand-ins too.
- **Fix.** The other keepers' epilogs requeue the job if its reason is `JobLaunchFailure`, or `RaisedSignal:9` as Slurm says since 23.02, and that node is down, unless [it had ended](slurm-shutdown-runs-a-finished-job-again.md).
- **Cost.** A requeue, though there is a spare. Two more calls of `squeue` at each job's end.
- **Limit.** The newer reason is tested only as a recorded reply, and the logs must be read within the epilog's 5 s. Otherwise the job stays failed.
- **Test.** `test_a_job_is_requeued_if_its_first_node_is_taken_away_alive`, `test_a_job_whose_script_is_killed_by_its_user_is_not_requeued`.

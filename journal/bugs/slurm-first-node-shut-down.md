# A Slurm job idled after its first node's shutdown

- **Found by** a model tester.
- **Showed as** a running job with no process.
- **Cause.** At SIGTERM `srun` kills its steps, stand-ins included.
- **Fix.** The script requeues the job when [its node is shut down](slurm-sigterm-passes-for-a-shutdown.md), unless [it had ended](slurm-shutdown-runs-a-finished-job-again.md).
- **Cost.** A requeue, though there is a spare.
- **Test.** `test_a_job_is_requeued_if_its_first_node_is_taken_away_alive`.

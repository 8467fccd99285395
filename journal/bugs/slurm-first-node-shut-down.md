# A Slurm job idled after its first node's shutdown

- **Found by** a model tester.
- **Showed as** a running job with no process.
- **Cause.** At SIGTERM `srun` kills its steps, stand-ins included.
- **Fix.** The script requeues the job when `srun` says so. Still open if the node is set down alive: a stand-in's trap for SIGTERM saw the reason `JobLaunchFailure`, but `sinfo --states down` did not list the node.
- **Cost.** A requeue, though there is a spare.
- **Test.** `test_a_job_is_requeued_if_its_first_node_is_taken_away_alive`.

# A Slurm job without its first node did not end by its tasks' exits

- **Found by** a model's review.
- **Showed as** idling for `$PSET_STALL`, and then a requeue if they had failed.
- **Cause.** Only `srun`'s return began `pset end --by-exits`.
- **Fix.** The stand-ins begin it once Slurm lists no step of tasks. Failures before Slurm marks the node down are still taken for its loss's, and requeued.
- **Cost.** One more `squeue` in 10 s.
- **Test.** `test_a_job_without_its_first_node_ends_by_its_tasks_exits`.

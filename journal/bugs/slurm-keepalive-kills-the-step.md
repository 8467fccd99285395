# With keepalive, one node's power cut made `srun` kill the whole job

- **Found by** a model tester, who read Slurm's source and then staged it on four releases.
- **Showed.** pset repaired the loss. Some seconds later `srun` killed every launcher, and the job failed with spares left.
- **Cause.** An error on a connection that carries a node's output aborts the step, whatever `--no-kill` says.
- **Fix.** [No output goes through `srun`](../slurm-script.md#output-that-bypasses-srun).
- **Test.** `test_a_connection_of_srun_that_breaks_costs_no_job`.

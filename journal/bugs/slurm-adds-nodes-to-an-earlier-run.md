# `add-nodes` took the folder of a run that had been requeued

- **Found by** a model reviewer, by reading. The added nodes then wait for daemons that have gone.
- **Cause.** It asked only whether Slurm knew the job's number.
- **Fix.** The count of restarts must be the folder's too.
- **Test.** `test_nodes_are_not_added_to_the_run_before_a_requeue` in `tests/slurm`.
- **Cost.** None.

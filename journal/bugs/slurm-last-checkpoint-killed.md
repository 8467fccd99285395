# Under Slurm, a last checkpoint was killed after 10 s

- **Found by** a model tester of the connectors. With `--mpi` and SIGTERM, a checkpoint of 15 s was lost, though Slurm
  allowed 30. That results were killed 2 s after `pset_end` was known.
- **Cause.** The launcher's own `--grace`; and the script exited as soon as the job had ended.
- **Fix.** The launcher leaves the killing to Slurm. After the end, the script waits for the program, up to
  `$PSET_GRACE` (30 s).
- **Test.** `tests/slurm`: `test_a_last_checkpoint_may_take_as_long_as_slurm_allows`,
  `test_results_may_be_written_after_the_end`.
- **Cost.** A job with a frozen process or a silent node keeps its nodes for up to 30 s more.

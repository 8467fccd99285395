# A rank that died before `MPI_Init` had ended hung the job

- **Found by** a model tester of the connectors. Nobody attached, so no limit began.
- **Cause.** `MPI_Init` waits for every rank, and `mpirun --with-ft ulfm` does not give up.
- **Fix.** If `mpirun` reports a death and `MPI_Init` has not returned 10 s later, the ranks exit, and end a job that
  has no sets yet with 75, which the Slurm script requeues. A start with no death has no limit.
- **Test.** `test_a_death_before_mpi_has_started_ends_the_job_for_a_requeue`.
- **Cost.** A very large start in which a rank dies after doing its part may be given up needlessly.
- **On the way.** With Open MPI's fences turned off (`async_modex`, `async_mpi_init`), so as to outlive the death, the
  start still hung.
- **Open.** `mpirun` sends no event for a rank that exits by itself before `MPI_Init`, so that start still hangs. To
  `pset wait --stall` it looks like a program that reads its input before it attaches. Asking `mpirun` for its table of processes was not tried.

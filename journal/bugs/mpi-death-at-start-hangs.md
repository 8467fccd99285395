# A rank that died before `MPI_Init` had ended hung the job

- **Found by** a model tester of the connectors. Nobody attached, so no limit began.
- **Cause.** `MPI_Init` waits for every rank, and `mpirun --with-ft ulfm` does not give up.
- **Fix.** If `mpirun` reports a death and `MPI_Init` has not returned 10 s later, the ranks exit, and end a job that
  has no sets yet with 75, which the Slurm script requeues. A start with no death has no limit.
- **Test.** `test_a_death_before_mpi_has_started_ends_the_job_for_a_requeue`.
- **Cost.** A very large start in which a rank dies after doing its part may be given up needlessly.
- **On the way.** With Open MPI's fences turned off (`async_modex`, `async_mpi_init`), so as to outlive the death, the
  start still hung.
- **Then** a rank that exited by itself still hung the start. The event for a status other than 0 is one that Open MPI does not ask for, and for
  0 there may be none. The library asks for the first, and every 2 s for `mpirun`'s table of this node's ranks
  (`test_an_exit_before_mpi_has_started_ends_the_job_too`). A node all of whose ranks exit with 0 is missed: the whole table for every node would be too much at scale.
- **Open** for a rank that freezes before `MPI_Init`. One that hangs on a file server looks just like one that loads slowly, and any limit would requeue sound jobs. No fix was tried.
  Nothing has been computed by then, so it costs only time. To attach before `MPI_Init` would not help: a frozen spare leaves no rank vacant, and no meeting limit begins until someone comes.
- **Since.** The library [no longer runs under `mpirun`](../mpi-without-mpirun.md). What is called open here went with it, and so did its tests.

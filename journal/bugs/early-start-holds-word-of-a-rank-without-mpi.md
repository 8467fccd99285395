# After an early start, ranks waited in `MPI_Init` for ranks that had exited

- **Cause.** A launcher tells the others through the first fence that a rank has exited without MPI. `--start-early` held that part like any other. If all of the node's ranks exited during the hold, it was never sent.
- **Fix.** Only PMI's and PMIx's parts are held. The other part fails the fence, so it lets no rank out of `MPI_Init`.
- **Test.** `test_ranks_that_exit_without_mpi_in_an_early_start_leave_nobody_waiting`. Without the fix the job still hung after 60 s.

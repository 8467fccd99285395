# A split by socket left each rank alone

- **Found by** a model tester.
- **How it showed.** Two Open MPI ranks that were bound to one socket each got a communicator of size 1 from `MPI_Comm_split_type`. Under `mpiexec` the size is 2.
- **Cause.** `pset-pmix` did not tell where the launcher had bound the ranks.
- **Fix.** It gives each bound rank's `PMIX_LOCALITY_STRING`.
- **Cost.** None.
- **Test.** `test_open_mpi_knows_which_bound_ranks_share_a_socket`.

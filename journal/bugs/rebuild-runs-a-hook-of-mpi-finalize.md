# Each rebuild ran the callback of a copyable attribute of `MPI_COMM_SELF`

- **Found by** a model tester.
- **How it showed.** A library's hook for `MPI_Finalize`, whose key has `MPI_COMM_DUP_FN`, ran at `pset_mpi_rebuild` too.
- **Cause.** To end the turn of failed creations, the rebuild made and freed a copy of `MPI_COMM_SELF`, with its attributes.
- **Fix.** It splits that communicator, which copies none.
- **Cost.** None.
- **Test.** `test_a_rebuild_runs_no_callback_of_an_attribute_of_mpi_comm_self`, which fails with a copy.

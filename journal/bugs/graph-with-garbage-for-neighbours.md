# MPI_Dist_graph_create succeeded with garbage for neighbours

- **Found by** a model tester.
- **Cause.** The call ignores a failed receive, and was missing from a list of followed calls that had been made by hand.
- **Fix.** It is followed now, and so are the six other calls that run collectives of their own: `MPI_Cart_sub`, the four that make a window, and `MPI_File_open`.
- **Test.** `tests/cases/clients/graph-is-made-with-garbage-for-neighbours`. `test_every_collective_of_mpi_h_has_a_stand_in` reads `mpi.h`, so a call can be left out only with a reason.

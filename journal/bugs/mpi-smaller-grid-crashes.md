# A fault during `MPI_Cart_create` crashed the ranks that the grid leaves out

- **Found by** a model tester of the MPI fixes, with a grid of four among six ranks and `pset publish`. `MPI_Graph_create` did the same.
- **Cause.** If the communicator can't be made, Open MPI releases the topology's description, which is null at an outsider.
- **Fix.** Within those two calls `ompi_comm_create` seems to make the rank an outsider, and its error is returned afterwards.
- **Test.** The plays `small_grid` and `small_graph` of `tests/mpi/corners.c`, seen to fail without the fix.
- **Cost.** A member's description, a few words for each axis or edge, is not freed after such a fault.
- **Wrong guess.** The tester took `ompi_comm_enable` for the place. Nothing in Open MPI 5.0.11 calls it.

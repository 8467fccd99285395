# The standard ABI and dlopen hid a broken connection

- **Found by** a model tester.
- **Showed as** a hang or a failed job after one reset connection, in a program built with `mpicc_abi`, or one that loads MPI as ctypes and Julia do.
- **Cause.** MPICH was watched only if our `MPI_Init` had run and had found MPICH's own handles. For Open MPI, we looked for `PMPI_Finalized` only in the global scope, and took its absence for a yes.
- **Fix.** MPICH's watch begins [where it opens its transport](../last-barrier.md). Open MPI's function is looked for in every loaded library.
- **Cost.** None.
- **Test.** `tests/cases/clients/standard-abi-hides-a-broken-connection` and `loaded-mpi-hides-a-broken-connection`.

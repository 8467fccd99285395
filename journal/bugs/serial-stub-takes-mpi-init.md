# A plugin's serial stubs took another plugin's `MPI_Init`

- **Found by** a model tester.
- **Showed as** an abort of a program that works under `mpiexec`.
- **Cause.** The preloaded library passed the call to the first loaded library with that name.
- **Fix.** It looks in the caller's own libraries, as for `MPI_Abort`. After a tail call the caller is unknown, and the first still gets it.
- **Cost.** None.
- **Test.** `test_a_plugin_with_serial_stubs_and_one_with_mpi_each_start_their_own`.

# Open MPI 5's error messages were lost

- **Found by** a model tester of the launcher: `MPI_Abort` with 0 gave status 0 and no output at all.
- **Cause.** The library sends them to the PMIx server, which had no `log` handler. An end with 0 was never told of.
- **Fix.** pset-pmix prints them, and the launcher names a rank that aborts with 0.
- **Test.** `test_open_mpis_own_messages_come_out`, `test_mpi_abort_with_0_is_told_of`. They fail on the programs of 0.3.0.
- **Wrong turns.** Answering inside the handler deadlocked: libpmix holds a lock there that the answer takes.

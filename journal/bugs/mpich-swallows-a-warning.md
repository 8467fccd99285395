# MPICH swallows a SIGUSR1 that comes before the program's handler

- **Found by** a model tester of the launcher's fixes, with a warning during a restart, and a handler that is set right after `MPI_Init`.
- **Cause.** `MPI_Init` sets a handler of MPICH's own for SIGUSR1. No rank dies, so nothing is owed to the next world; and the launcher takes it for the program's, so an owed warning is spent on it.
  A tester of the clients found the same with gfortran's handler for SIGXCPU, which kills the rank. Owing that warning again would kill each world in turn.
- **Fix.** The preloaded library reports whose handler it is, and the warning waits for the program's own. See [the rules](../the-launchers-rules.md).
- **Test.** `test_a_warning_in_mpichs_start_up_reaches_the_program` and `test_a_warning_that_gfortrans_library_catches_reaches_the_program`.

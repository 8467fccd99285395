# MPICH swallows a SIGUSR1 that comes before the program's handler (open)

- **Found by** a model tester of the launcher's fixes, with a warning during a restart, and a handler that is set right after `MPI_Init`.
- **Cause.** `MPI_Init` sets a handler of MPICH's own for SIGUSR1. No rank dies, so nothing is owed to the next world; and the launcher takes it for the program's, so an owed warning is spent on it.
  A tester of the clients found the same with gfortran's handler for SIGXCPU, which kills the rank. Owing that warning again would kill each world in turn.
- **Not fixed.** `/proc` shows that a signal is caught, but not by whom, and PMI does not show the end of `MPI_Init`. Any delay would be a guess at how long the program takes.
  A preloaded `signal` could keep MPICH from setting its handler, but only Debian's, and programs without one would then die of the warning.
- **Test.** `test_a_warning_in_mpichs_start_up_reaches_the_program`, which is expected to fail.
  So is `test_a_warning_that_gfortrans_library_catches_reaches_the_program`. It passes with `-fno-backtrace`, with which gfortran sets no handler.

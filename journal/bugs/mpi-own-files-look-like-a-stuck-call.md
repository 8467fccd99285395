# The MPI library killed ranks that wrote their own files

- **Found by** a model tester.
- **How it showed.** Ranks opened, wrote and closed files on `MPI_COMM_SELF` in a loop, with the handle open. They were killed 0.5 s after `pset_leave`, or after 15 s of it following `pset_end` or a fault. The first two gave the job 137.
- **Cause.** After a revocation, the watcher takes any poll by the program for a wait in a revoked call. `MPI_File_open` copies its communicator, which polls.
- **Fix, in part.** Polls in a blocking creation from `MPI_COMM_SELF` with no other side don't count. No revocation reaches that communicator, and the call waits for no other rank.
- **Still open.** Other polls that are for no revoked call count as before. The test shows it for `MPI_File_iwrite`; by reading, it also holds for files on a copy of `MPI_COMM_SELF`, and for tests of messages to oneself. Each wait and test would have to tell the watcher what it polls for, which has not been tried. `pset_mpi_close` before the last output avoids it.
- **Cost.** A read of a thread's variable in each poll.
- **Test.** `test_ranks_that_have_left_may_write_their_own_files`: `[write]` failed on the old code, and `[iwrite]` is expected to fail.

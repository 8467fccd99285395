# Ranks with a request on a file crashed at a new version

- **Found by** a model tester of the MPI fixes, with `MPI_File_iwrite_at` and `pset publish`.
- **Cause.** After a revocation the watcher polls beside the program, and Open MPI's poll of file requests does not bear two threads.
- **Fix.** The library's threads skip that poll. A lock around it would not cover the calls that begin and free a request.
- **Test.** The play `file_requests` of `tests/mpi/corners.c`, seen to fail without the fix.

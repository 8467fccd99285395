# A stopped rank's file lock held the survivors

- **Found by** a model tester of the clients. A node was cut off amid `MPI_File_write_shared`, and nobody rebuilt.
- **Cause.** Open MPI waits in `fcntl(F_SETLKW)`, for data and for the shared pointer. No revocation reaches that, and the watcher takes only a polling rank to be in MPI.
- **Fix.** Within those calls the library polls with `F_SETLK` until the revocation. Open MPI's callers take -1 for a success, and drop the errors of nonblocking transfers, so those have stand-ins too. The program's own locks are untouched. A successor that needs the same lock still waits until the stopped rank is killed.
- **Cost.** A contended lock is noticed up to 5 ms late, and in no order.
- **Test.** `test_a_new_version_ends_a_wait_for_a_files_lock`.

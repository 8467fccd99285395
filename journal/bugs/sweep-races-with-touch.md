# A test's ranks raced with the sweep of /dev/shm

- **Found by** a test.
- **How it showed.** `test_only_mpis_own_new_files_are_removed` once ended with 1. Its output was not kept.
- **Cause.** By reading: all six ranks ran `touch` on one file with an MPI library's name. A node that has finished takes a lease on such a file and removes it. `touch` opens without blocking, so the lease refuses it, and it then finds no file to set the time of. The removal is what the test asks for.
- **Fix.** The ranks make the file by a blocking open, as MPI libraries do. The old files get their names only once they are old.
- **Cost.** None.
- **Test.** The same.

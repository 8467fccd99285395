# A nonblocking write to a file succeeded in part

- **Found by** a model tester, by reading: `MPI_File_iwrite_all` on a file of one rank skips the library's check for a whole write.
- **How it showed.** A full file alone fails all eleven ways of writing that were tried, since Open MPI tries the rest of a short write and gets the error. But if `aio_write` refuses that try, the request succeeded with half of its data. The test injects that refusal, which the C library gives when it lacks memory or threads.
- **Cause.** `mca_fbtl_posix_progress` returns an error code as "done", and leaves the status alone. So it does for each further batch of pieces, for reads, and for a lock that fails. The library covered only a lock that it had given up itself.
- **Fix.** A request that is called done has an error unless Open MPI says that all has moved. A first form of this left the error on an open request, which a failed wait then freed, and the rank crashed.
- **Cost.** None.
- **Test.** `test_no_write_to_a_ranks_own_file_succeeds_in_part`: `[resources]` failed on the old code, and `[room]` passed.

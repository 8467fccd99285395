# A rebuild waited for ever beside a thread that wrote the rank's own file

- **Found by** a model tester. It came with the fix of [the voided split read](voided-read-of-a-file-outlasts-the-rebuild.md).
- **How it showed.** An output thread wrote a file on `MPI_COMM_SELF` from two buffers in turn. After a restart or a kill, `pset_mpi_rebuild` never returned, and the job hung in silence.
- **Cause.** The rebuild waited for a moment without any open request on a file.
- **Fix.** It waits only for those that began before it.
- **A second cause.** With that alone the tester's case still hung, or crashed in `mca_common_ompio_progress`. Open MPI lets any number of threads advance and complete the same request, and change the list of them meanwhile. One lock now covers that poll, and the making and freeing of such requests.
- **Cost.** A lock and an entry in a table at the start and the end of each such request, and a try at a lock in each poll once there has been one.
- **Test.** `test_a_thread_that_keeps_writing_its_own_file_holds_up_no_rebuild`, which failed on the old code.

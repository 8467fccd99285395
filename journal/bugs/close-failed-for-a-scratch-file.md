# With the MPI library, closing a shared scratch file failed

- **Found by** a model tester, in [the fix for torn files](torn-files-passed-for-whole.md). No release had it.
- **Showed.** With `MPI_MODE_DELETE_ON_CLOSE` and no fault, `MPI_File_close` gave `MPI_ERR_NO_SUCH_FILE` on all ranks but one.
- **Cause.** In Open MPI every rank deletes the file. It drops that error, and the library had begun to pass it on.
- **Fix.** A file that is gone already is no error of a close.
- **Test.** `test_a_close_that_deletes_a_shared_file_succeeds_for_all`.
- **Cost.** None.

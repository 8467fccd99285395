# A voided step's read of a file overwrote restored data

- **Found by** a model tester.
- **How it showed.** A step had `MPI_File_iread_at_all` and its halo in one `MPI_Waitall`, which failed at a fault. After the rebuild, thousands of cells of the restored array were overwritten, with no error.
- **Cause.** A failed `MPI_Waitall` waited only for requests that the fault would end. One on a file has no communicator, so it stayed open, and Open MPI read its further pieces in later polls.
- **Fix.** It also waits for all requests on files. They need no other rank, and so end by themselves.
- **The same by a split collective,** which a second tester found: the program has no request to wait for. So the rebuild itself now waits for all earlier requests on files, those of a rank's own too (`test_a_split_read_of_a_file_does_not_outlast_the_rebuild`).
- **Beside it.** Open MPI leaves such a request's status uninitialized, and a failed wait frees each request that shows an error, open or not. The status is now cleared at the start.
- **Cost.** The failed call lasts as long as those reads and writes.
- **Test.** `test_a_failed_mpi_waitall_leaves_no_read_of_a_file_open`, which failed on the old code.

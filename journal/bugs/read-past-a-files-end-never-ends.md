# A nonblocking read past a file's end never ended, and held up the rebuild

- **Found by** a model tester; a second one showed the rebuild's hang.
- **How it showed.** `MPI_Wait` never returned for an `MPI_File_iread_at` that asked for more than the file had. Plain Open MPI 5.0.11 does the same. Once the rebuild waited for requests on files, a split read-ahead that the program never needed hung the whole job at a fault.
- **Cause.** After a short read, Open MPI asks for the rest of the piece, also when it has got 0 bytes.
- **Fix.** Within Open MPI's poll of a file's request, a read that gives 0 bytes ends its piece. The status has the count that was read.
- **Cost.** The library stands in for the C library's `aio_return`. The program's own calls pass through unchanged.
- **Test.** `test_a_read_past_the_end_of_a_file_ends_and_holds_up_no_rebuild`, which failed on the old code.

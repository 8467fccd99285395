# With the MPI library, calls on a torn file succeeded

- **Found by** a model tester.
- **Showed.** When a disk filled, a collective write succeeded on some ranks. After a node's loss `MPI_File_close` succeeded, so that half a file replaced a checkpoint; it also closed nothing.
- **Cause.** The write's barrier carried no errors, and Open MPI takes a short write for a success. It drops the error of a close, which gives up at its barrier.
- **Fix.** A short write is an error, and the ranks reduce their errors. A close has a barrier whose error is returned, and after a fault goes on alone.
- **Test.** `test_a_collective_write_fails_for_all_if_one_rank_has_no_room` and `test_a_close_that_a_rank_misses_fails_and_closes_the_file`.
- **Cost.** A reduction of one integer in place of a barrier, and one more barrier in a close.

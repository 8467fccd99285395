# A nonblocking write to a full disk crashed its rank

- **Found by** a model tester of the clients. `MPI_Wait` died of SIGSEGV after `MPI_File_iwrite`, as it does in plain Open MPI.
- **Cause.** The request names no file, and a failed wait calls that file's error handler.
- **Fix.** The library notes the file as the transfer begins.
- **Test.** `test_a_collective_write_fails_for_all_if_one_rank_has_no_room`.

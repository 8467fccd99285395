# With the MPI library, MPI_Finalize flushed nothing

- **Found by** a model tester.
- **Showed.** Output that a library flushes from a callback on `MPI_COMM_SELF` was never written, and the job ended with 0.
- **Cause.** The stand-in for `MPI_Finalize` only returned success, since Open MPI's own waits for ranks that never were.
- **Fix.** It does the local duties: it deletes those attributes, finishes freed and buffered sends, and makes `MPI_Finalized` true. A callback's error is returned. The other stand-ins were read for dropped duties; `MPI_Psend_init` with `MPI_PROC_NULL` is refused, and stays so.
- **Test.** `test_mpi_finalize_runs_the_callbacks_of_mpi_comm_self_in_reverse`.
- **Cost.** None.

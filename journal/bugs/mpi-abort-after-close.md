# `MPI_Abort` after `pset_mpi_close` was only a crash

- **Found by** a model tester of the clients. It used a spare, and the job once ended with 0.
- **Cause.** Closing left a hook that did nothing.
- **Fix.** It puts back the one that ends the job as an observer, unless a fault has struck. From the same tester: a
  negative timeout is refused, as in C.
- **Test.** `test_an_abort_ends_the_job_with_its_code[close]`.
- **Cost.** None.

# `MPI_Abort` after `pset_mpi_close` was only a crash

- **Found by** a model tester of the clients. It used a spare, and the job once ended with 0.
- **Cause.** Closing left a hook that did nothing.
- **Fix.** It puts back the one that ends the job as an observer, unless a fault has struck. From the same tester: a
  negative timeout is refused, as in C.
- **Test.** `test_an_abort_ends_the_job_with_its_code[close]`.
- **Cost.** None.
- **On the way.** A tester of this fix read that closing one of two handles then made any abort end the job, even after a
  fault. All open handles now have their say, and `test_an_abort_after_a_fault_is_only_a_crash` closes a second one.

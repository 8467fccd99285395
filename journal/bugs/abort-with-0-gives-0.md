# `MPI_Abort` with 0 passed for a success

- **Found by** a model tester.
- **Showed as** status 0, though the other ranks were killed.
- **Cause.** The abort's code was the job's status, as under `mpiexec`.
- **Fix.** No failure's status is 0. It is 1.
- **Cost.** A program that ends itself in that way now fails.
- **Tests.** `test_an_abort_code_is_quoted_whole`.

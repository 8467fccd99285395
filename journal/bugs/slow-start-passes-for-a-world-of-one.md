# A slow start was taken for a world of size 1

- **Found by** a model's review, and shown by a model tester.
- **Showed as** status 1 for a sound program that read its input for 5 minutes.
- **Cause.** `--init-limit` held for every program, though the preloaded library checks a dynamic one inside `MPI_Init`.
- **Fix.** It holds only for a static MPI.
- **Cost.** A dynamic program that hangs before `MPI_Init` is no longer ended by that limit.
- **Tests.** `test_a_dynamically_linked_program_may_take_long_to_reach_mpi_init`.

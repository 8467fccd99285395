# A static MPI that ignored the launcher went unnoticed

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0, after a sound MPI program or behind a static wrapper.
- **Cause.** One `MPI_Init` excused all of a rank's static programs, and a static wrapper reports nothing.
- **Fix.** Only a later `MPI_Init` excuses one. The warden reads from a first process's zombie whether it has reaped children. If it told of none, pset knows that it was blind. [Two forms stay](../one-verdict.md).
- **Cost.** A job without MPI behind a static or Go wrapper needs `--trust-wrapper`. So does a static tool with MPI after the model.
- **Test.** `test_a_static_mpi_that_ignores_its_variables_fails_after_a_sound_program`, `test_a_brief_static_mpi_that_never_calls_fails_behind_a_static_wrapper`.

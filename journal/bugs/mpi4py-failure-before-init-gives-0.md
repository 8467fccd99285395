# A script that had imported MPI could fail unnoticed

- **Found by** a model tester.
- **Showed as** status 0 behind a wrapper, with `mpi4py.rc.initialize = False` and an exit with 3.
- **Cause.** An interpreter became a program only in `MPI_Init`.
- **Fix.** It becomes one when mpi4py asks `MPI_Initialized`, as each import does. Any other process that loads MPI late and exits with a failure counts if no `MPI_Init` follows.
- **Cost.** One more indirect call in `MPI_Initialized`.
- **Tests.** `test_a_script_that_has_imported_mpi4py_is_a_program`, `test_a_script_that_fails_after_it_has_loaded_mpi_fails_the_job`.

# A static MPI wrote results as a world of size 1

- **Found by** an expected failure among the tests.
- **Showed as** wrong results, and status 1 only afterwards, once a wrapper had unset `PMI_FD`.
- **Cause.** Open MPI's variables passed for MPICH's, and a wholly static program was not checked at all.
- **Fix.** Each library needs its own variable. The preloaded `exec` checks that too.
- **Cost.** A static MPICH that speaks PMIx must also keep `PMI_FD`.
- **Tests.** `test_a_static_program_that_ignores_the_launcher_writes_nothing`, `test_a_wholly_static_mpi_with_an_emptied_environment_never_runs`.

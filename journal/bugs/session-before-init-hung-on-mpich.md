# On MPICH, a session that only some ranks opened before `MPI_Init` hung

- **Found by** a model fixer, as the mirror image of session-after-finalize.md.
- **Cause.** A first `MPI_Session_init` makes a communicator of all ranks, since MPICH must exchange addresses together. Ranks in `MPI_Init` never came to it.
- **Fix.** The rank first asks its launcher whether all begin with a session. The question counts as an entry to the PMI barrier in which the others' `MPI_Init` waits, and those stay in it for the next fence. If only some asked, the job ends with 1 and the reason.
- **Failed attempt.** Leaving out pset's communicator was not enough. MPICH's `MPI_Init` skips a collective after a session, and 4.3 and 5.0 hang under their own `mpiexec` too.
- **Cost.** One more fence, only for MPICH programs that begin with a session.
- **Test.** `test_a_session_of_some_ranks_before_mpi_init_works_or_is_refused`.

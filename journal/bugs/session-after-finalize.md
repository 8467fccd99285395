# A session that outlasted MPI_Finalize hung on Open MPI

The preload's barrier in the last `MPI_Session_finalize` was left out only between `MPI_Init` and `MPI_Finalize`. If some ranks closed a session
later, they waited for ranks that had none. It is now left out in every program that has called `MPI_Init`.

MPICH has the mirror image, a session that only some ranks open before `MPI_Init`. That stays a known issue: the preload can't know that
`MPI_Init` will follow.

Test: `test_some_ranks_may_close_a_session_after_mpi_finalize`.

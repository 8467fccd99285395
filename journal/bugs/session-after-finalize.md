# A session that outlasted MPI_Finalize hung on Open MPI

The preload's barrier in the last `MPI_Session_finalize` was left out only between `MPI_Init` and `MPI_Finalize`. If some ranks closed a session
later, they waited for ranks that had none. It is now left out in every program that has called `MPI_Init`.

MPICH had the mirror image: session-before-init-hung-on-mpich.md.

Test: `test_some_ranks_may_close_a_session_after_mpi_finalize`.

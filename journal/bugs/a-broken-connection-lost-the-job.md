# A broken connection lost the job under UCX and libfabric

- **Showed.** After a reset of the ranks' TCP connections, Open MPI 5 on UCX aborted with 16, and MPICH on libfabric hung for good.
- **Cause.** Only MPICH 4.0 and Open MPI's own TCP told the launcher of a break.
- **Fix.** Open MPI and newer MPICH get UCX's error handler too. For libfabric, the preloaded library sees the errors of its socket calls.
  A break counts only before `MPI_Finalize`. MPICH can close connections while a peer has yet to call that, so a callback on `MPI_COMM_SELF` adds a barrier.
- **Failed.** Hooks on `recv` and `send` alone saw nothing: libfabric takes an idle connection's error with `getsockopt`.
- **Not covered.** libfabric over RDMA. It makes no socket call, and hands out its functions in tables.
- **Test.** `test_a_broken_connection_restarts_the_world_and_a_sound_end_does_not`.

# A fence hung if a daemon restarted after its node's ranks had exited

- **Found by** a model tester of the launcher, in `MPI_Finalize` and with a rank that never calls `MPI_Init`.
- **Cause.** The fence's client went with the last rank, so nobody gave the part again.
- **Fix.** It is kept and served until the next world.
- **Test.** `test_a_fence_outlives_the_ranks_of_a_node_whose_daemon_restarts`. It fails on the programs of 0.3.0.

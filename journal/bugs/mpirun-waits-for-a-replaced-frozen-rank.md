# `mpirun` does not exit while a replaced rank is still frozen

- **Found by** a model tester of the newest fixes, with two stopped ranks. Nothing is lost, and `pset wait` has the status.
- **Cause.** Ranks [don't wait in `exit`](mpi-frozen-rank-keeps-all-in-exit.md) for one that was left out, so nobody wakes it. With status 0 it has always been so. With errors, `mpirun`'s doubled count used to end the job.
- **Open.** No fix was tried. To wake it at the end could add a second error to the last exits, on which [`mpirun` hangs](mpirun-deadlocks-at-exit.md), and helps only after SIGSTOP.
- **Test.** `test_mpirun_exits_though_a_replaced_rank_is_still_stopped`, expected to fail.
- **Since.** The library [no longer runs under `mpirun`](../mpi-without-mpirun.md). What is called open here went with it, and so did its tests.

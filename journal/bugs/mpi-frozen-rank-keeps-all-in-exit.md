# A frozen rank kept all others in `exit`, so their wrappers never saved anything

- **Found by** a model tester of the MPI fixes, in a job that had survived a freeze and ended with 3. It came with [the wait in `exit`](mpi-failed-exit-counts-twice.md).
- **Cause.** Ranks waited for all of `MPI_COMM_WORLD`, evicted ones included.
- **Fix.** Those that have seen a rank drop out of their set tell all not to wait for it. After 1 s of waiting, and then ever more rarely, stopped ranks are woken.
- **Test.** `test_ranks_that_fail_after_the_end_do_not_wait_for_a_frozen_rank`.
- **Left.** A rank that hangs, and that no rebuild has left out, looks like one that is writing its results, and is waited for.

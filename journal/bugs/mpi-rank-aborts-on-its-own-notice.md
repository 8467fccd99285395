# A rank that failed after the job's end, with its handle open, aborted

- **Found by** a model tester of the MPI fixes, with no fault. It came with [the wait in `exit`](mpi-failed-exit-counts-twice.md).
- **Cause.** A rank's notice that it is leaving reached its own Open MPI, which took it for its death. The watcher was still polling, and ran into the abort.
- **Fix.** Open MPI hears of no death once this rank is leaving.
- **Test.** The case `open` of `test_ranks_that_all_fail_after_the_end_keep_their_results_and_the_status`, seen to fail without the fix.

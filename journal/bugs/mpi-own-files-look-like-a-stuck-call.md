# The MPI library killed ranks that wrote their own files

- **Found by** a model tester.
- **How it showed.** Ranks opened, wrote and closed files on `MPI_COMM_SELF` in a loop, with the handle open. They were killed 0.5 s after `pset_leave`, or after 15 s of it following `pset_end` or a fault. The first two gave the job 137.
- **Cause.** After a revocation, the watcher took any poll by the program for a wait in a revoked call. Opening a file, requests on files, messages to oneself, one's own windows, and tests that fail at once all poll.
- **Fix.** Each wait, test, probe, creation and call on a window says what it polls for (`PollingFor`). A poll counts only if that is open and may need another rank. One that nothing explains counts too, so that a wait of Open MPI's which the library does not know stays bounded.
- **A second cause.** A creation from a copy of `MPI_COMM_SELF` waited for the turn of one that a fault had cut. With the first fix alone it hung. That turn is now ended first.
- **Cost.** Two writes of a thread's variable for each wait or test. Each step of a creation from a copy of `MPI_COMM_SELF` makes and frees one more communicator. A rank that waits for ever for its own message is no longer killed after 15 s; it is like one that computes for ever.
- **Tests.** `test_mpi_own_work.py`: all failed on the old code. The play of `test_ranks_that_stay_stuck_in_mpi_make_way_for_spares` probed `MPI_COMM_SELF`, which is no revoked call, and was replaced by a wait that is stuck.

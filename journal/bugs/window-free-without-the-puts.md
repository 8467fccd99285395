# MPI_Win_free succeeded although other ranks' puts were missing

- **Found by** a model tester.
- **Cause.** A failed barrier put the window aside, and the call still succeeded. For a window in one node's memory, Open MPI ignored the failure.
- **Fix.** Both kinds pass a barrier of our own. If it fails, the window is freed and the call returns `MPIX_ERR_REVOKED`, in Fortran too. A fatal handler is not called, since programs free windows after an error.
- **What was rejected.** An error after every revocation would fail sound programs that free their windows after `pset_end` or `pset_leave`, as destructors do. So there is none once the process has left or rebuilt, or the job has ended with 0.
- **What is left.** An operator's `pset end` with status 0 amid the puts can't be told from the program's own end, and the call then succeeds.
- **Cost.** One more barrier for a window in shared memory, and one `pset_latest` after a failure.
- **Test.** `tests/cases/clients/window-free-succeeds-without-the-puts`, and `test_a_window_that_is_freed_without_a_peer_gives_an_error_and_ends_nobody`.

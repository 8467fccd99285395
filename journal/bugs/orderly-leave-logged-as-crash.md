# A launcher that was asked to leave was logged as a crash

- **Found by** a model tester who followed the manual as a user.
- **Cause.** It just exited, since `pset_leave` would have left its ranks vacant.
- **Fix.** Its slots rejoin in a family that no rank needs, which has their ranks refilled, and then leave. That needs no new
  cause in the log.
- **Test.** `test_a_launcher_that_is_asked_to_leave_is_no_fault`. It fails on the programs of 0.3.0.
- **Cost.** Two entries, and up to a second more to exit when there is no quorum.

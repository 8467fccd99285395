# `pset_describe` did not know a member that only the log told of

- **Found by** a model tester.
- **Showed as** `NOT_FOUND` in a process that slept through a restart, a repair and the end.
- **Cause.** The last entries went to the replica, and descriptions came only from the dead daemon's board.
- **Fix.** The link keeps those entries' attaches.
- **Cost.** About 130 bytes for each process that attached during the sleep.
- **Tests.** `test_a_sleeper_can_describe_a_member_that_only_the_log_tells_of`.

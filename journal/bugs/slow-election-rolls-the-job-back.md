# An election on slow disks turned a short pause into `OUT_OF_TOUCH`

- **Found by** a model tester of [the fix for late reports](late-out-of-touch.md).
- **Showed as** a rollback on every node, after the coordinator had paused for 490 ms with syncs of 300 ms.
- **Cause.** Only a coordinator's waves showed a majority, and none comes until the votes are synced.
- **Fix.** A Vote says when its pre-vote began, which a majority has answered, and counts from then. Its repeats so add nothing, and it puts nobody back in touch.
- **Test.** `AnElectionOnSlowDisksDoesNotReportAShortPause`, seen to fail without the fix.
- **Left.** Syncs of over a node timeout still turn that pause into a rollback (`VotesThatSyncForOverANodeTimeoutReportNoShortPause` is expected to fail). No fix was tried.
- **Cost.** None.

# An election on slow disks turned a short pause into `OUT_OF_TOUCH`

- **Found by** a model tester of [the fix for late reports](late-out-of-touch.md).
- **Showed as** a rollback on every node, after the coordinator had paused for 490 ms with syncs of 300 ms.
- **Cause.** Only a coordinator's waves showed a majority, and none comes until the votes are synced.
- **Fix.** A Vote says when its pre-vote began, which a majority has answered, and counts from then. It puts nobody back in touch.
- **Test.** `AnElectionOnSlowDisksDoesNotReportAShortPause`, seen to fail without the fix.
- **Second fix.** That left syncs of over a node timeout. Voters answer a Vote before they have synced, so each repeat now counts from the last one that a quorum has answered.
  `VotesThatSyncForOverANodeTimeoutDoNotReportAShortPause` plays syncs of 1.1 to 2.5 s, and was seen to fail without it. With real daemons and syncs of 1.5 or 3 s, all of five nodes were told in 10 of 10 elections before, and none after.
- **Cost.** A Vote that waits only for disks is repeated every 200 ms, even when delays have lengthened the election timeout.

# `meeting_limit` evicted a member whose daemon kept its arrival waiting

- **Found by** a model tester of the core: a daemon that was paused for longer than the limit, or had restarted empty on a slow link.
- **Cause.** The coordinator could not tell an arrival that waits on its node from a member that hangs.
- **Fix.** Members of a node that is late or not in good standing get the limit again. The detector ends that excuse. A node whose disk takes no writes has none, since that can last.
- **Tests.** `MeetingLimit.SparesAMemberWhoseDaemonIsPaused`, seen to fail without the fix, and the tester's script. `HoldsOnANodeWhoseDiskIsFull` guards the other side.
- **A mistake on the way,** which a model tester of the fix found. Excused members did not count among the missing half, so a healthy one was evicted where the set was owed a new version. `CountsThatMember…` tests it.
- **Two more ways.** A daemon could answer in good standing but [stay behind](laggard-on-a-busy-link.md), or be back just as the time was up. One that hears of a meeting ahead of its view now excuses its processes,
  and a node's lateness counts for a quarter to half of the limit longer. `SparesAMemberWhoseDaemonAnswersButLacksTheVersion` and `…IsBackJustAsTheTimeIsUp` failed before.
- **Another,** found by the same tester. A daemon that had the view but still fetched the archive was excused too, for over 40 s with 11 MB at 2 Mbit/s.
  Its replies now say that it is `current`: it has every commit, and no process waits for history. `HoldsWhileADaemonFetchesOnlyTheArchive` failed before, and the tester's script now evicts after 2.4 s.
- **Cost.** A hung member on a node that is late just then goes one limit later.

# Stalled disks made healthy members miss `meeting_limit`

- **Found by** a model tester of the core, with syncs that hung on a majority for longer than the limit.
- **Showed as** evictions, the moment the disks were back, of members that had been waiting for pset: at another meeting, in `pset_commit`, or for a version that was only planned.
- **Cause.** The limit's clock ran while a round waited for disks, and the planner's state is ahead of the commit.
- **Fix.** The meetings' clock stops an eighth of the limit into each round, until the entry is applied. If it stopped for all of a round, a job that always has one under way would have no limit.
- **Tests.** `MeetingLimitOnSlowDisks.LeavesOutAStall`, seen to fail without the fix, and the tester's four variants. `StillEnds…` guards the other side.
- **A mistake on the way.** It first stopped after one beat. With syncs of 1 s and steady commits, a tester's hung member outlived a limit of 3 s by 50 s.
- **Cost.** On slow disks a hung member goes after up to eight rounds.

# Stalled disks made healthy members miss `meeting_limit`

- **Found by** a model tester of the core, with syncs that hung on a majority for longer than the limit.
- **Showed as** evictions, the moment the disks were back, of members that had been waiting for pset: at another meeting, in `pset_commit`, or for a version that was only planned.
- **Cause.** The limit's clock ran while a round waited for disks, and the planner's state is ahead of the commit.
- **Fix.** The meetings' clock stops one beat into each round, until the entry is applied. If it stopped for all of a round, a job that always has one under way would have no limit.
- **Tests.** `MeetingLimitOnSlowDisks.LeavesOutAStall`, seen to fail without the fix, and the tester's four variants. `StillEnds…` guards the other side.
- **Cost.** A hung member goes later while rounds take over a beat: ten times later with one round of 1 s after another.

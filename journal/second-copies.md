# When a second copy counts

## The problem

Model testers lost committed checkpoints of 0.7.0 in six ways, each to one lost node or rack. In all of them pset counted two copies where it had one, or had both in one rack.
A full spare counted, and so did a spare whose `/dev/shm` had been emptied, and a buddy's copy with a changed byte. Nothing looked at a copy again once it had been made.

## The rule

A copy counts once its holder has taken it, and the owner keeps asking. One thread for each world, in `runner_watch.cpp`, looks at the roster each second and asks the holders every 5 s.
What is missing goes to the `Machine` as `lost_copy`, whose retries for a restored checkpoint were there already. That replaced `SpareBuddy::mend`, which was a second and weaker way to do the same.

## Choices

These were decided by reading and by the cases. None was timed against its rival.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| No spare takes the copy of a world of one node | Drop the checkpoint. With `--flush`, commit it and flush at once | Always dropping: a silent spare would then cost the last checkpoint of a job, which the disk could have had. Keeping the predecessor beside a commit with one copy: the log knows only one checkpoint |
| The job has no other launcher | Commit with one copy, and flush at the usual interval | Flushing each commit: every job of one node would write to the shared folder all the time |
| A world lies in one rack | Try launchers in other racks, and fall back on its own buddies | A third copy, which needs half as much memory again. Spreading worlds over racks, which slows their messages |
| The other racks are small | Stay in the world, if they have under a third of the launchers | Always leaving the rack: 60 nodes would send every checkpoint to 2 spares, whose memory and links can't take it |
| Who reads the second copy after a restart | Its holder, when the owner asks, after the ranks have started | Before the start, which earlier work had removed to make restarts quick. The holder by itself, which would need a new message to the owner |
| A spare is silent | End the call at its eviction, or after 3 s without a handshake if there is another way | A shorter limit for the whole link, which would cut copies to a busy holder |

## What is left

With `--flush`, a commit that no spare has taken has one copy until its flush is done. A wait for memory waits for that flush, but the commit before it is gone from memory.

The room for a node's own ranks assumes that a commit frees its predecessor. A flush may hold that part for longer.

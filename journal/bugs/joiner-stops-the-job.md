# A joiner could stop a job that had no vote to spare

- **Found by** a model tester of the core, with one node of three dead.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A joiner with a full disk got a seat, and the job stopped | It asked before its first write had been tried | It asks once its disk has what was committed when it caught up | `Joins.ANodeWhoseDiskIsFull…` |
| The same at a daemon's second join, found by a model tester of that fix | What it had pulled was noted once in its life | It is noted anew after each seat | `DeadSeats.ANodeThatJoinsForTheSecond…` |
| The joiner died, and status said that an election should end soon | Status went by the committed roster alone | It names the join, and whom to start | `Shortfall.NamesAJoin…` |

The stop in the second case stays: two of four seats are dead, just as if the joiner had died a moment after its join. Giving up the dead node's seat in the same
entry would avoid it, but would retire a node that is only rebooting, against `--retire-after`. **Cost:** a join waits for one sync.

These were rejected on paper too, and none was built:

- To take the join back helps only until it is committed. The joiner may die a moment later.
- To let half of an even roster decide, such as the half without the newest seat, is safe. But an exact half is promised to refuse.
- To refuse the join while the job has no vote to spare leaves it no way to gain one, and keeps a roster of one from growing.

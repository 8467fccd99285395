# A loss of carrier under packet loss evicted a live node

| Seed | Cause, from its trace | Rule |
| --- | --- | --- |
| 44046457 | Lost replies made three of five daemons late, so two witnesses were enough. They were the two that the node could not reach after its flap | A verdict's Beat has reached a majority, so two witnesses do only where two are a majority |
| The same | Those two had found it silent while a third was answered, and yet counted afresh from that answer | Such a watch counts for nothing until ARP's retry and a ride-through have passed |
| 7004 of the hiccups, on the code that first showed it | A restarted daemon had yet to catch up, and its pulls were lost. Its flap took 375 ms of its process timeout of 1 s | A kernel's outage gives the daemon that much longer, up to a ride-through |
| 45201137, with five nodes, flaps and loss | Replies were lost before and after a flap, which made up half of the 1 s | The same |

By reading, release 0.4.0 has all three faults, and no bystanders, so none is a regression. The traces of 44046457 and 7004 pass with the fix. `EvidenceTest` has a test for each rule.

**Wrong guesses.** 44046457 had been put down to its process timeout of 1 s and to four flaps. It had one flap, and the timeout played no part. 7004 had been put down to lost replies, but the node was heard all along.
The outage was first excused only when a witness told of its end. That word can be lost, and the timeout can run out during the outage.

Evictions in simulated flaps of 0.5 s under 20% loss, where half of the peers stay out of reach until ARP's retry. Nothing that is lost is repeated, which is harsher than TCP.

| Nodes; process timeout | Before, of 3,000 | Excused at the end, of 3,000 | Now, of 4,000 |
| --- | --- | --- | --- |
| 5; 5 s | 1 | 0 | 0 |
| 5; 1 s | 47 | 2 | 1 |
| 9; 5 s | 0 | 0 | 0 |
| 9; 1 s | 20 | 0 | 0 |

**Left.** In that one, no reply reached the coordinator for a whole process timeout after the flap, as from a frozen daemon.
One of 3,000 hiccup seeds, 45220890, evicts before and after the fix. A restarted daemon lost four pulls of its admission and then stalled, with a timeout of 1 s. That is a known miss since 0.4.0.

**Cost.** A frozen daemon to which one witness has no path goes up to 0.5 s later. A node that dies for good just after a flap can go 1 s later.

The simulator's draws have since changed, and that seed no longer plays the lost pulls. They are not fixed, and none of 15,000 such seeds plays them.
Seed 45220380 now stands for this kind: flaps under packet loss, with a process timeout of 1 s.
Both seeds pass since [a silent daemon gets at least 30 Beats](replies-lost-between-short-cuts.md).

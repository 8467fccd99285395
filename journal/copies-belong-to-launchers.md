# Copies belong to launchers

**Problem.** A checkpoint's copies were served only by the nodes of the running world, and four failed fetches gave it up. So every
feature that moves a node could lose a committed checkpoint, with all nodes alive.

**Decision.** It is given up only when some rank has no sound copy with any live launcher. The options were weighed by argument, and
only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How holders are found | In each commit: 4 KB for 500 nodes, and out of date after the next fetch | Each launcher logs its address once. A node that lacks a part which the world does not hold asks all that are outside |
| When a silent holder is gone | A refused connection: a firewall does the same. No process in the log: a drained node has none for a moment | No process and no answer, in ten looks at the log, a second apart |
| How patience is counted | By the clock: an outage would use it up | In looks, which need a daemon in touch |
| A node that can't fetch | Giving up after some time | A swap, as for a failed health check. Damage is the holder's word, so it uses up no spares |
| Drains and health checks | Teaching each to wait for the fetch | Nothing: their launchers live on. Only a launcher that exits must wait |
| Two launchers that leave at once | Trusting that the partner has a copy | Each says that it is leaving before it asks, so neither counts on the other |
| Roles | Digests in the commit: the coordinator would walk every set, and too late for the seal | A label on each rank's files |

A planned drain of several nodes still waits for a commit on disk, since the operator may switch them off when it returns.

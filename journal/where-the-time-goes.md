# Where the time goes

The main job at full size: one process crashes in a set of 40,000 on 2,500 nodes, and all rebuild.

**Method.** `bench/ensemble/run --nodes 2500 --sets 1 --cases crash,timeline --crashes 10 --settle 8`, on a quiet virtual machine with 32 AMD EPYC cores and logs in memory.
Each node notes when it hears of the change, and when its last attachment has rebuilt. `perf` samples every core 1,000 times a second, and a sample counts for what its stack shows.
That costs about 3 ms. Each figure is the median of 10 crashes, and a range spans three runs.

**The limit** is 22 to 24 ms, as an earlier run measured it: `bench/floor`, a bare tree that takes the same steps with one wake-up for each on the same cores ([the count](roofline.md)).
It is the limit of one machine that plays all nodes. Real nodes have cores of their own, so there the network's hops and one sync set it.

## Release 0.6.0 (a15317ff)

The repair took 66 to 68 ms without `perf`, which is 2.9 times the limit. The slowest of 30 took 75 ms.

| Phase, in ms since the kill | First node | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- | --- |
| A node has heard of the change | 4.0 to 4.1 | 18.2 to 18.4 | 27.9 to 28.6 | 32.6 to 33.3 | 4 to 5 |
| A node has rebuilt | 49.0 to 50.1 | 59.2 to 60.1 | 65.7 to 66.7 | 69.0 to 70.0 | 3 to 4 |

| The cores, until 90% have rebuilt | Share |
| --- | --- |
| Computing in the daemons | 29% |
| Computing in the processes | 18 to 19% |
| Sending, which on loopback includes the receiver's TCP | 12 to 13% |
| Receiving | 1 to 2% |
| On the disk, which is memory here | 1% |
| The rest of the kernel | 24% |
| Idle | 12 to 13% |

The first 4 ms, in which the death travels up and no node has heard of it, explain about half of the idle share. The rest is probably the two later turns at the coordinator; that was not traced.

**Why the last were last.** In no run was one node last twice in 10 crashes. So no node is slower or has more work: the last is whichever gets a core last.

**What follows.** The machines are busy, and the tail is short, so each must be given less to do. For a set of all nodes that means a cheaper path in the client and the daemon.
For a smaller set it means not waking the other nodes at all.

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

## After the work on audiences and the client's path (f04cd7ee)

The same command, in turn with 0.6.0, three times. The host was busy in one run of 0.6.0, whose last node took 158 ms; its other two took 66 and 70.

| Phase, in ms since the kill | First node | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- | --- |
| A node has heard of the change | 3.8 to 4.3 | 17.6 to 19.3 | 27.0 to 29.7 | 31.3 to 35.2 | 4 to 6 |
| A node has rebuilt | 46.4 to 51.2 | 56.6 to 61.6 | 63.0 to 68.8 | 66.9 to 72.6 | 3 to 4 |

The cores' shares are as before: 29 to 30% in the daemons, 18% in the processes, 12 to 13% sending, 1% receiving, 1% on the disk, 24% in the rest of the kernel, and 12 to 15% idle.
One node was last twice in one run, and no other.

**A set of all nodes gained nothing.** The client's path has 10% fewer instructions, and its share of the cores did not move, so instructions are not what it spends.
That fits [the earlier finding](distance-to-the-floor.md) that a wake-up is mostly cache and page-table misses. With the kernel at 38% of the cores, twice the limit would need the daemons'
and the processes' own time to fall by about 70%. That is what stands in the way, and it would take flat tables in place of chains of pointers.

A set of a hundredth of the job did gain: from 47 to 55 ms to 20 or 21, with a third of the messages. Its changes were timed only together.

# Deposing a gray coordinator

**Problem.** A coordinator that loses 30% of its packets, or runs for 1 ms in each 100, keeps its quorum, so nothing replaced it,
and every round waited for it. But in a lossy network or an overloaded job its successor would be as slow, and an election only does harm.

| Design | Verdict |
| --- | --- |
| It resigns after slow Beats | On paper: it can't tell its own trouble from everyone's |
| It resigns after stalls of its own clock | On paper: a throttle with the Beats' period makes no timer late |
| Compare its links with the tree's others | On paper: up to 24 nodes there are none |
| **Its first heir times echoes to it and to six peers** | Kept. One test covers loss, starvation and new delay. An idle job pays four messages a second |

Three things excuse it. Peers must be prompt ten times as reliably, by a limit of 8 ms against its 25. Echoes reach it by way of each peer in turn, and the worst
path is left out. And it must work for under a tenth of the time, counting 2 µs for each byte of entries that it sends.
So **a coordinator that is both gray and busy stays**, as does one among peers that are overloaded, and that of a job of two nodes.

## What failed

- The deposed coordinator stood at once, and won before its successor's first entry. Having it note the pre-vote was not enough, since it
  loses messages. Now the voters refuse it for one election timeout.
- With real TCP, a peer's new link to it took up to 0.8 s. Those rounds counted as prompt, which is probably why one drill of two had no hand-over. They now count for nothing.
- A starved coordinator names nearly everyone late. Each daemon left its own name out, so over a dozen in fifty took themselves for the first heir.
- An echo's link had no standby, so a lost coordinator's verdict waited for TCP's retry: 713 ms, where under 680 is due.

## Results

In the simulator it hands over within 5 s from both faults, at seven sizes from 3 to 60 nodes, and is never challenged when all are starved, or the
whole network is lossy or slow. With 50 real daemons it handed over within the 4.5 s of the fault in three drills of three for each.

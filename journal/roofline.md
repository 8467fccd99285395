# The roofline of a repair

We had written that nothing was left to gain, from a flat profile. That was a guess, since we had no floor to
compare with. `bench/floor` is now that floor, and `bench/run` prints it beside pset and the peers.

## What a repair must do

Everyone must learn of the death, the coordinator must hear that everyone has stopped, a majority must store the
outcome, and everyone must learn that. With a fan-out of 16, 2,500 nodes make three levels, and 128 make two.

| | One entry, after an alarm | An entry for the version, and one for the meeting |
| --- | --- | --- |
| Trips through the tree | death up, alarm down, arrivals up, entry down, acks up, decision down: 6 | 9 |
| Hops in a row, at three levels | 18 | 27 |
| Syncs in a row | 1 | 2 |
| Messages for each node | 5 | 8 |
| Wake-ups of a leaf's daemon | 4, and 2 more for a sync on a thread | 5, and 4 more |
| Wake-ups of each process | 2 | 2 |

## One machine: CPU

No hop has a delay and no sync takes time, so the time is all the work divided by the cores. With 1,200 nodes on 16
cores the floor's daemon was woken 4.9 times a repair, relays included, and ran for 210 µs. That is 43 µs, or 110,000
cycles at 2.6 GHz, for a wake-up that makes about three system calls: with 75 nodes on a core, each finds its caches cold.
The machine has no cycle counters, and other work kept its other 16 cores busy.

75 daemons × 210 µs are 16 ms, and their agents make up the rest of the 22 to 26 ms that the floor took. In one run of three
passes beside it, pset took 59 ms and both peers 49 to 50. So **half of a peer's time is the floor itself** on one machine. A
peer wakes each node three times and has no daemons, and pset has six wake-ups a node, whatever it does in them.

## A machine for each node: hops

On the virtual machines that we can get, a hop takes about 1.5 ms, and a sync under 1 ms. Two levels make 12 hops, so 18 ms, of
which the death's two are often one. In a trial on 128 machines the floor took 18 to 22 ms while no disk was slow, and pset 22.

A peer needs a write, a notice, every node's write, another write and a notice. Each write is four hops and a sync at a follower, and two
fewer at the leader: about 14 hops and three syncs, and then the queue of all nodes' writes at five servers. Both peers took 35 to 36 ms.
So at 128 nodes the floor is again over half of a peer's time: 0.58 in [the final runs](../docs/real-machines.md). The queue grows with the nodes and the tree with their logarithm, so
the lead is in large jobs.

For a cluster fabric, with 20 µs a hop and 0.5 ms a sync, the same count gives under 2 ms at 2,500 nodes. A relay's 16 sends in a row
are then the largest part, at about 5 µs each. That is not measured.

## 20 nodes on each one-core machine: both

| 2,500 nodes on 128 machines | Floor, ms | Of which |
| --- | --- | --- |
| An agent for each node | 39 | 18 hops; then each wave costs every machine 20 wake-ups of daemons and its tunnel's work |
| An OS process for each rank | 59 to 62 | 600 more wake-ups on each machine, at 35 µs |

A repair ends with the slowest of 128 machines, whose speeds differ by a factor of two. So each microsecond that a process spends
counts 640 times, and then twice over.

## Wrong guesses

- **The first floor was no floor.** It synced on its loop, and a relay waited for all of its children's disks. One machine with a slow disk
  took it from 20 to 31 ms, and pset, at 22, beat it. It now syncs on a thread unless the disk is in memory, and relays report at five in eight.
- **Fewer steps are not always less work.** With an OS process for each rank, the first alarm made a repair slower: 184 ms against 172, where
  the earlier commit took 151 to 155. The entry waited about 55 ms for the arrivals, and the slowest machine needed 110 to 160. So
  every repair paid for the alarm and then for the old steps too.
- **The harness was in the figures.** Agents forked from a heap full of parsed JSON spent a fifth of their CPU in page faults and `malloc`.

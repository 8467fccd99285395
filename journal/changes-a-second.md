# What a change costs each node

**Problem.** Every daemon and OS process applies every change, so on one machine the cores bound the rate. A repair waits for the
round before it, so longer rounds or shorter rests would buy the rate with the repair's time. The scheduler is therefore unchanged.

## Steps

`bench/rates/run --calls publish --nodes 50`, three passes in turn, on 2 hardware threads of a busy machine. Each row includes those
above it. Costs are µs for one change on one node.

| Step | Changes a second | Daemon | Process |
| --- | --- | --- | --- |
| Before | 1,152; 1,052; 1,143 | 13 to 14 | 11 to 12 |
| The daemon: no walk over all sets, Appends answer asks, probes start no wave | 1,183; 1,087; 1,144 | 14 to 15 | 11 to 12 |
| A process makes a view only when asked, by undoing later changes | 1,319; 1,248; 1,311 | 13 | 9.5 |
| It decodes an entry's changes one at a time | 1,362; 1,355; 1,440 | 14 | 7.4 |

A real node has 12 to 128 OS processes to its one daemon, so their third less is most of its cost.

## What failed, or was not built

- **Decoding one at a time in the daemon** gained nothing, since it keeps the whole batch for its other parts. It was taken out.
- **Leaving other sets' changes unapplied** (on paper). A change is a splice on the last version, so a process must keep all of them or
  apply them in the end. And it must parse each for its own outcomes. The copy for each epoch was the part that could go.
- **One epoch for publishes to different names** (on paper). It would save that same copy, and about 5% of the profile in making
  `Change`s. It costs each epoch its one author.

## Roofline

Rate = cores / (nodes × cost). At 21 µs, two threads allow 1,900 a second at 50 nodes, and the job reaches 73% of that.
The rest of the profile is flat: over a quarter is in the C library's allocator, and the largest function of ours, `View::look_up`, has 6%.
etcd's watcher only parses an event and keeps nothing, and its servers send events in batches. It cost 3 to 5 µs a node at 150 nodes,
so no tuning of a replica on each node reaches its rate on shared cores. With a machine for each node that cost is not the limit.

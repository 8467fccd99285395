# Worlds in the log, and who gets the spares

## The problem

The directory had one of each thing that belongs to a world: its state, two checkpoints on disk, one in memory, the flush and the input.
With two worlds, a commit at version 1 did not follow another world's commit at version 2. It was answered with success and not logged, so its launcher would have freed the last checkpoint that it had.
The planner also filled any place that it could, stalled the job for any vacancy, and drained a whole node on one world's suspicion.

## What is stored

Each world has a `WorldRecord`, by name. A change looks up only the worlds that it names, and a table gives each slot's world.

| For a job without `[[world]]` | Why or why not |
| --- | --- |
| Its first launcher declares the world | Older logs have no declaration, so the inference must stay anyway. A start would also take one more round |
| **The world is inferred, into the same table** | Chosen. The table then has at most one record, which takes the name of the set that the launchers meet on |

An ended world was first cut down to its status and counts. That was wrong for `--flush`: a world's last flush runs after its end, so the record keeps its checkpoints.

## Spares

| Rule | What it would cost |
| --- | --- |
| Fill any place | One world lacks two slots, another lacks one, and one is spare. It may go to the first, and then neither runs |
| Fill each world by itself, and undo a fill that falls short | The picker would need an undo, and the 16 worlds of one lost node would each break into another idle node |
| **Count first, then place as before** | Chosen. The smallest needs are admitted by arithmetic, and their places are then filled together, so a lost node's slots stay on one node |

A world first takes spares on the nodes that it already has, since each further node is one more whose loss restarts it. The third rule can leave a spare in a short world only where a crash bar, or two needs that overlap, make the count too high.

Whole fills are not enough without spares. A lost node leaves each of its 16 two-node worlds with one idle slot, though eight could run.
So short worlds pool their slots (`planning/short_worlds.cpp`). A vacancy remembers whose rank it was, so a live slot can't simply be moved and leave one behind.
The giver's slot is put out instead, and its launcher brings it back as a spare, as after a drain. The wait of 5 s is a guess, and was not measured: it lets a node that was only cut off return first.

## Suspicion

A member that diverges crashes three times on the node of one rank, and asks for a swap. A drain would restart its neighbours, and bar a sound node.
Its slots there are exchanged for spares instead, and become spares themselves, so the pool keeps its size. The node is drained when a second world that has not ended suspects it too, or when its health check fails.

## The end of a world

Deleting a set ousts its nodes, and later ranks then wait for those nodes' leases. A world that its own launchers end has no successor, so that entry ousts nobody.
An operator's end does oust, since the ranks still run, maybe on a node that is cut off.

## Costs

This is the CPU time of planning one event and applying it twice, in the planner's test rig, with no network or disk. Each world has 32 slots on two nodes. Each figure is the mean of 20 events in one run, on a loaded machine.

| Event | 50 worlds | 1,000 worlds |
| --- | --- | --- |
| A commit in memory | 3 µs | 5 µs |
| A new version and its meeting | 6 µs | 12 µs |
| A lost node, with spares | 28 µs | 49 µs |
| A lost node, without spares | 42 µs | 141 µs |
| A world's end, while 20 worlds are short | 34 µs | 64 µs |
| A world's start | 22 µs | 22 µs |

A repair looks only at the struck worlds if every set is a world and none is short. Otherwise the coordinator still walks all sets, as it always has. The other daemons never do.

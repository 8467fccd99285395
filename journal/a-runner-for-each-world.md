# A runner for each world

## The problem

The launcher ran one world, and its loop, its slots and its exit all assumed that. An ensemble needs several worlds on a node, which start, fail and end by themselves.

## One process, or one for each world

A process for each world would need a protocol between it and the holder of the slots, since a spare slot can go to any world. The wardens already give each start its own tree of processes.
So one launcher has one `WorldRunner` for each world that has a slot on its node. A job without `[[world]]` takes the same path, with one runner that is there from the start.

The price is a shared loop. A turn of over 600 ms counts as a sleep and stops every rank of the node, and each world used to start ranks for 50 ms in a turn, which 16 worlds would have exceeded.
All worlds now share those 50 ms, and so does the making of new runners. The launcher's exit used to wait in nested loops, and is now a series of steps of each runner.

## Where a spare waits

`pset_rebuild_any` takes the largest set that has the spare, unless another has met before. A set that spans all members never meets, and would have taken every slot from its world's first meeting.
So the pool's call takes only sets that have met. For a first meeting, the daemon's notice names the world, and the pool sends the slots there. No alarm is missed by that, since nothing of that world runs yet.

## Who surrenders

A surrender ends the wait for all of a node's ranks that some entries have ousted. If each world sent its own, the first to bury its ranks would let another world's successors start beside that world's old ranks.
A surrender for each world would have changed the log and every daemon's waits. Instead `SurrenderLedger` knows, for each world that still has ranks, the last entry that is known not to have ousted them, and the node covers no later one.
A slow world can so delay its neighbours' successors, by one lease at most.

A world that restarts on the same slots does not wait for other worlds' lost nodes. Its meeting shows that its last ranks are gone, and those were released only after all earlier ones had stopped.

## A world's end

The job's status waits for every launcher's report, but a world's is final at once, since a script acts on it. So a launcher comes to the finishing meeting only when its ranks' output is written, and brings 74 if that was lost or a wrapper has left a doubt.

The end deletes the world's set, and the launcher may see that before it hears of the end. It then leaves the ranks what remains of their lease. If the notice says that theirs was the last attempt, they need no lease for their grace.

## What it costs

These are times until the first barrier of a world of two MPICH ranks, on six cores of a machine whose load was over 100.

| Fault | Alone in its job | One of many |
| --- | --- | --- |
| A rank is killed (median of 10; 12 worlds on 3 nodes) | 61 ms | 52 ms |
| Its node's daemon and launcher are killed (4 runs; 5 worlds on 5 nodes) | 0.82 to 0.85 s | 0.77 to 0.96 s |

An idle launcher took 0.43% of a core with one world, and 0.76% with four.

## What failed

A swap gives a world's slots back as spares, and each node that the world came to made a new runner with a new `--retry-for`. In a test, a member that always exited with 8 moved every 3 s until it had tried every node.
A world that has been swapped now suspects no further node until it has made progress.

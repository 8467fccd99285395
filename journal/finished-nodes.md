# A world outlives the nodes that have finished

## The problem

Any member's loss restarted the world. A model whose rank 0 writes results for half an hour after `MPI_Finalize` was so exposed to the faults of all of its nodes.
With a loss every 3 hours that is 15% of jobs, by arithmetic. A model that deletes its checkpoints at its end then starts from nothing.

## The options

Only the last was built. The others were given up on paper.

| Option | Why not |
| --- | --- |
| Don't evict a finished node's slots | The detector, the leases and the fences all wait for a silent node's eviction. Its arrival at the last meeting is also lost with the coordinator. |
| Take `JobStatus::at_rest` for the proof of a finish | A launcher that gives up also drops its stake, and that can reach the log before its slots' departure. The job would get 0 with work missing. |
| End every job by the log, with no last meeting | It is simpler in the end, but changes how every job ends for the sake of a rare fault. |
| Repair the set as ever, and let the world outlive that version | Taken. |

## The design

A launcher that has waited 0.2 s at the last meeting logs `RanksEnded`. Ranks that finish together so cost no entry.
The directory keeps the world current through versions that differ only in such nodes' ranks. No other world can begin meanwhile, since the running launchers are members and don't come to its meeting.
Launchers that finish afterwards stay away too, and end the job when the log shows every node as finished.

Three traps showed in writing it:

- A failure beside the loss asks for a new version of one that is gone already, so nobody would hear of it. Its launcher logs that the world is over.
- A new version makes a launcher forget its doubts about a wrapper, since a restart follows. A launcher with such a doubt therefore never says that it has finished.
- The world's fences end with its version. Ranks that wait in one are killed, and the world restarts.

## What is left

This is how it stood in 0.7.0. [The planner has since taken over](planner-ends-worlds.md) from the launchers that stayed away.

A node that is lost before its word is in the log still restarts the world. After a harmless loss no checkpoint can be committed, since the version is no longer current.

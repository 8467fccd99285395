# The MPI library under the launcher

`mpirun` ended a job with any node, took in no late rank, and gave 0 when all ranks had failed. The launcher now starts
these programs too. All figures are from three cores of a busy machine.

## One launcher

A second machine for the mode would have repeated signals, grace, the lease and the end. Instead each start of a node's ranks is a
world to the old `Machine`, and `InPlaceMachine` filters its events. `pset-pmix` observes the set itself, and runs a fence for each version.

| Question | Choice | Rejected |
| --- | --- | --- |
| Numbers that are never reused | A `Reserve` request; the directory keeps each node's block | Process ids: the launcher would attach for the ranks, which would lose their options |
| A node's ranks attach together | The coordinator uses no spare of a block until all have attached | Holding attaches back: a program with a barrier between two of them would hang |
| They go together | The coordinator evicts the block with its first death | `pset dead` from the launcher: a second epoch, put down to an operator |
| A program that always fails | The request carries the last block's failure, so every launcher counts all | A count for each node: a rank that moves is never counted five times |

## Replace the node, or spare a crashed rank's neighbours

To spare them, drop `depart_block` from `Round::run`, and let `InPlaceMachine::judge_death` pass no crash on. The slot then stays empty.

| `in-place-trials --slots 4 --faults kill silent` | Whole node | Neighbours spared |
| --- | --- | --- |
| Kills survived | 8 of 8 | 1; the run was cut off 90 s after the second |
| To the last rank's first collective | 80 ms (median) | 622 ms, and 7 versions |
| The neighbours | Replaced at once | Replaced too: each reported a broken link, and made way |

Three more jobs of `mpi-long-messages` with neighbours spared survived 17 kills, of which 3 took three versions. Why links to the neighbours
break was not found then; [a freed endpoint](bugs/freed-tcp-endpoint.md) had the same signs, and this was not run again after its fix. The node is the unit. That also needs no spare for a crash, and leaves no live rank with a dead one's shared memory.

A wrong guess: that the test which damages a queue in shared memory would hang with neighbours spared. It passes both ways.

## Trials

The first campaign failed in 8 of 14 jobs, each after the last host of its list had gone: the rig gave new daemons no `--via`.
With that, the same seeds and nine more passed, 506 faults in all.

A crash with no spare node took 1.3 s there, against 96 ms with one. Nearly all of that is the new ranks' start, on shared cores.

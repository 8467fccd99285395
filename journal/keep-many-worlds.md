# Checkpoints for each of many worlds

## The problem

A launcher had one store, whose parts were named by version, number and rank. The members of an ensemble count alike, so each has a
`part.1.120.0`. A shared store would hand one member another's state, with a checksum that fits.

## The store

| Option | For | Against |
| --- | --- | --- |
| A whole service for each world, with its own port | No change on the wire | The log has one address for each node, and a node that only holds copies would need a service for every world of the job |
| One store, with the world's name in each part | One object | Every rule that says "drop all that is older" would need the name too, and one that forgot it would lose data silently |
| **One server, and a `KeptWorld` for each world** | The pure `Machine`, the `Flusher` and the `Resumer` are as they were, and can't see another world | Something must make and free these objects |

A `KeptWorld` is made when its world first runs on the node, or when a copy of it arrives. One thread asks the daemon once a second about each
that does not run here. It frees parts that are older than the world's last commit, and the whole object once it is empty or the world has ended.
So a launcher's threads follow the worlds that it runs or holds.

Memory is the node's. A copy is taken only if it leaves room for the next files of all worlds' ranks, and a world has room for as many
guests on a node as it has ranks there, not as the node has slots.

A world of one node used to copy to the first spare. With many such worlds that spare would get every copy, so each node now begins its search
half way round the roster, among all launchers. Such a buddy can be lost with no restart of the world, so the world offers its last checkpoint again
in each new epoch. A buddy that has it says so, and nothing is sent.

## A world's last flush

| Option | Against |
| --- | --- |
| Launchers flush, and then log the world's end | An operator's end does not come from a launcher, so it would need a second path. The slots would idle for the whole flush |
| The command flushes before an operator's end | A commit can come between the flush and the end |
| **The end is logged at once, and the flush follows it** | The world has no status for a while |

The record of an ended world keeps its flush state. Any node that holds its files flushes them, as at a job's end, and the entry that
settles the flush turns a 0 into 74 if it has failed. If every copy is gone, no node would notice the debt. So a hash of the world's name picks one launcher,
which opens the flush and lets it fail.

A last seal that some rank has left out must cost the world its 0 too. At first the launcher that logged the end checked its own seal, but that can be
the very node that has none. Now a node comes to the finishing meeting only once its seal is settled, or a neighbour in the commit's tree
has nothing left to settle, and brings the doubt along. A try that went by the log's finished nodes needed a time limit, since a node that finishes in doubt tells the log nothing.
It missed a node that finished later than that.

`--flush-width` stays a limit for each world. A limit for the job would have the coordinator refuse flushes, and each waiting node asks again every
few milliseconds at the job's end. That needs a queue in the log, which is not built.

## The allocation's end

`--ends-at` is a setting of the job, so that launchers of added nodes know it too. Each node times the flushes that it sees. Three of the slowest could be under
a second, which is less than clocks and schedulers are off by, so the stretch is at least a minute. It ends as long after that time as it began before, since a job
that still runs then has been given more time.

## What was run

`tests/mpi/flush-chains` ran chains of five jobs with faults and a sixth without, from seed 10, three kinds at once on four cores of a loaded machine.
All gave the faultless result: 30 chains of an ensemble of four with MPICH, 30 of one world with MPICH, and 25 with the MPI library.

With 50 worlds of two ranks on 20 pretend nodes and two spares, the four launchers of members that were looked at had five stores and 23 threads each. A spare had two stores and 8 threads.

# What each of many worlds has for itself, and the test that decides it

## The problem

A launcher had one output thread, one array of progress marks and one input, and spread its ranks over the whole node.
With several worlds on a node, two would get the same cores, and a neighbour's output or `pset_progress` would hide a hang.

## Options

- **One output thread that counts by world, and marks indexed by slot.** This was the first plan. Every caller would have to name its world, and one hung
  output file would stall all of the node's worlds. Programs that are linked to an older `libpset` find their mark by `PSET_LOCAL_RANK`, so they would still collide.
- **An `Output` and a `ProgressSigns` for each world.** No caller changes, and nothing can cross. It costs a thread and about six descriptors for each world on a node.
  A slot gets its terminal at first use, since 16 worlds of 16 slots each would otherwise take 256 of the machine's 4,096. We took this one, by reasoning; the first was not built.

Cores and GPUs go by slot among many worlds. A job of one world still spreads its ranks over the node.

The folder, output and input are opened on a thread at each start, so a file server that hangs holds up one world.
A failure counts as a program that can't be run. That reuses the rule which tells a bad node from a bad program, and needs no new kind of ending.

## The test

`tests/mpi/ensemble-storms` runs copies of `member.c`, of three ranks each, on nodes of five slots. Three faults overlap in each storm.
A right result alone shows little, since a world that loses its checkpoint begins again and gets the same bits. So each start is also held against its world's last commit in the log.

Two planted bugs showed weaknesses of the test itself.

- **`by-hand/ensemble-shared-parts` was first missed in 3 of 3 runs.** Members drifted apart by some steps, so their files' names never collided.
  They now take their steps by a common clock, and it was caught in 3 of 3.
- **`by-hand/ensemble-early-surrender` can't show as two ranks that run at once,** since SIGKILL takes both worlds in the same turn.
  So a debugger holds one rank at its exit, and its successor must wait the 200 ms of promise 7. The bug was caught in 2 of 4 runs, with gaps of 36 and 54 ms,
  and in none of 7 on starved cores, where a start alone took 800 ms. That is why CI has only the unit test's form of it, `surrender-for-one-world`.
  The first form of this check also blamed a later version's rank, which was gone, and so failed two sound runs.

The test found a planned drain that waited for ever for a member of one node, and [a rank that stayed frozen](bugs/fuse-blows-as-the-lease-returns.md).
The log does not say whether such a member's second copy was made. So the drain moves it at a commit in memory, and returns only after its next commit.

With that bug fixed, `ensemble-storms mpicc.mpich --worlds 50 --storms 12 --step-ms 500` passed with seeds 5, 6 and 7, on six shared cores.
Those runs had 58, 52 and 50 restarts, and faults touched 36, 38 and 37 of the worlds. Before the fix, seeds 1 to 4 had passed and seed 5 had failed.

# The figures of many worlds

**Problem.** Ensembles had run with at most 50 worlds, and are meant for 1,000. `bench/world/members` measures them, and looks for costs that follow the job's worlds and not a node's own.

## The rig

A node with a real launcher takes about 22 tasks, so 2,000 of them do not fit a `kernel.pid_max` of 32,768. So 130 worlds have stand-ins and take the faults.
The other 870 are phantoms, which have real daemons and take part in real meetings and fences.

On the bridge, each round has new jobs. The first form kept one job, and its fifth loss left four of nine daemons, which rightly stopped.

## Measured

These are medians of five, from one run on 32 cores that others kept at a load of about 150. So differences of 100 ms or less are noise.

| | 10 worlds | 1,000 worlds on 2,015 nodes |
| --- | --- | --- |
| The start, from the first launcher | 0.4 s | 15 s |
| A crash, until the stand-ins have their addresses | 20 ms | 59 ms, and 108 in the storm |
| A silent node | 737 ms | 762 ms, and 930 in the storm |
| A launcher's idle CPU | 0.32% | 0.30% |
| A launcher's CPU for a restart | 5.4 ms | 6.5 ms |
| The coordinator's CPU | 0.7% | 2.3%, and 7.3% in the storm |
| `pset worlds` | 16 ms | 52 ms |

In the profiles of the coordinator and of launchers with 1,000 worlds, no function of pset took more than 1%. The judge sorted and walked all sets for each death, and for each process of a lost node.
It now asks for the process's world. The repair still walks all sets while a world is short, but that did not show in the profile.

## The misses

**A second lost node adds more than 150 ms.** The version comes as early as for one node, about 0.63 s after the loss. But [nodes that are lost together](leases-without-arp.md#nodes-that-are-lost-together)
can extend each other's leases, so the new ranks wait 0.25 s longer, and in some runs 0.65 s. A lease is evidence about a node, so it makes no difference that the nodes were in different worlds.
A world that restarts on its own slots does not wait for those leases.

**Fifty worlds on one node start in twice the time of an `mpiexec` for each,** and not in half: 771 ms against 381. Half of all CPU time goes to the ranks themselves, and 29% to their PMIx servers, which an `mpiexec` needs too.
The one launcher prepares the worlds in turn and only then starts their ranks, while 50 `mpiexec` work side by side.

**A restart takes about as long as a bare new `mpiexec`,** since most of both is `MPI_Init`: 107 ms against 96. It takes 0.3 of the time from a rank's kill, through the old `mpiexec`'s exit, to the new one's first collective.

# What a restart costs, and PMIx's maps

All on a 32-core virtual machine that other work kept at a load of 20 to 40, so take the figures as rough. Each is the
median of three or four restarts, from SIGKILL to one rank until the last rank's first `MPI_Allreduce`.

## The libraries' own start

pset's part, from the kill until the first rank is in `main`, was about 30 ms from the first version on. The rest was
each rank finding out what the node has, as `strace` showed.

| 4 ranks on 2 nodes, ms | At first | With a saved topology | Without fabrics that the node lacks | All of it, at 16 ranks |
| --- | --- | --- | --- | --- |
| MPICH 4.0 | 181 | 67 | | 103 |
| MPICH 5.0 | 599 | 470 | | 101 |
| Open MPI 4.1 | 310 | 295 | 112 | 101 |
| Open MPI 5.0 | 1,570 | 1,565 | 471 | 88 |

Each middle column is one change by itself. The third change, `UCX_MEM_EVENTS=no`, takes 400 ms from both libraries of
version 5. I first took that time for a clock's calibration in libfabric, and excluded libfabric's providers, which gave
1,478 ms. A backtrace showed UCX patching `mmap`, with a pause for each patch.

The last two changes would cost speed on RDMA hardware, so they apply only where there is none. Such a node gains only
the topology, and no such node was at hand to measure.

Not built: starting the next world's ranks early, and holding them before `main` with a preloaded library. It would
hide dynamic linking and UCX's 400 ms on any node. But every rank would have a twin in `ps`, its variables would be
missing from `/proc`, and a statically linked program would run at once. The PMIx server is started early, since it is ours.

## The maps

One node's real ranks in a declared world of 40,000, with the fence answered from that node alone. Debian's libpmix is
4.2.2, and conda-forge's is 5.0.

| Server | Ranks | World described by | Server, MB | Each rank, MB | Register and `MPI_Init`, s |
| --- | --- | --- | --- | --- | --- |
| 4.2 | Open MPI 4.1 | maps | 228 | 20 | 1.4 |
| 4.2 | Open MPI 5 | maps | 114 | 89 | 1.4 |
| 5.0 | Open MPI 4.1 | maps | 96 | 84 | 0.9 |
| 5.0 | Open MPI 5 | maps | 305 | 17, and 86 shared | 1.4 |
| 5.0 | Open MPI 5 | local ranks only (**kept** where it works) | 12 | 17 | 0.1 |
| 4.2 | either; 5.0 with Open MPI 4.1 | local ranks only | fails | | |
| 4.2 | either, with 4 ranks | one small entry for each rank | 330 to 420 | 17 to 87 | 1.0 to 1.1 |

I expected a small entry for each rank to be cheaper than the maps; it was not, though that trial also leaked its lists.
Two ways of hiding the job's size from libpmix 4 while showing it to Open MPI both failed in `MPI_Init`. So the helper
loads the program's own libpmix if that is of version 5, and leaves the maps out. That also spares Open MPI 5 a server
that is older than its client.

## MPICH's mapping

Nodes are numbered by their first ranks, so a node that replaces another takes its number: after 250 replacements at
2,500 nodes of 16 the mapping is still `(vector,(0,2500,16))`. With ranks shuffled over 8 nodes, MPICH 4.0.2 ran with
a mapping of about 450 bytes at 72 ranks, and without one at 104. Without one, pretend nodes that share a host name
count as one node.

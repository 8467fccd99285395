# Which cores and GPUs a rank gets

**Problem.** Ranks were not bound. With `OMP_PROC_BIND=close`, each OpenMP runtime pins its first thread to the first CPU
that it may use, so two ranks on two cores ran on one: 2.35 s for a loop that takes 1.4 to 1.5 s now.

**Rule.** A node's ranks get equal, disjoint shares of the launcher's cores, in hwloc's order. The same function first
divides the machine among pretend nodes.

| Option | Outcome |
| --- | --- |
| One core for each rank, as Open MPI does for small jobs | Not built. A threaded program that had the node would be left with one core. |
| A share for each slot | Not built. Slots default to the node's CPUs, so that is one CPU again. Shares go by the ranks that the world has on the node. |
| `hwloc_distrib` | Not built. It keeps a rank within a socket, but three ranks on two sockets of eight get 4, 4 and 8 cores, and the slowest sets the pace. |
| Equal shares, spread evenly | Taken. A share crosses a socket only if the ranks are no multiple of the sockets. |
| A hidden flag by which `pset run` tells each launcher its part | Not built: it would miss `pset up`. A loopback address and the log's first entry say the same. |
| Binding nodes in network namespaces as real ones | Taken at first, and all of a machine's picked the same cores. Now a node whose address is on a veth binds only on request. Those on a macvlan or a bridge of their own still bind. |
| Comparing boot ids through the log, to share such a machine out | Not built. The first launcher would have to wait for the last. |

The topology is read once, before the launcher attaches, so a restart does not wait for it. It is not read if there are fewer
CPUs than slots. hwloc's x86 component is off, since it moves the thread to every CPU.

**GPUs** are found on the PCI bus, so no vendor's library is loaded. They are dealt out in the topology's order, as the cores are,
which pairs each rank with a near one if the GPUs are spread evenly. HIP applies `CUDA_VISIBLE_DEVICES` on top of
`ROCR_VISIBLE_DEVICES`, and Slurm can set both, so only the first list gets the rank's devices and later ones count from 0.
No real GPU could be had. NVIDIA's and AMD's were tried only as XML topologies and as Slurm's lists, and Intel's not at all.

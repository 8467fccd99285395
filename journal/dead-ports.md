# A node whose ranks have lost their network

## The problem

Daemons and ranks often have different networks. When only the ranks' port of a node died, its daemon stayed in touch, and the node was
suspect only if its rank was the first to fail. Both ends of a dead link time out together, so that was chance. The job hung, or it ended
with spares left, or a sound node was swapped, after which the right swap was refused for an hour.

## The decision

**The launcher finds the port** (`launch/environment/port_watch`). A port counts if it was up, is down, and was in use as it went down.

- An interface was in use if a process below the launcher has a TCP connection from one of its addresses. The kernel announces the loss.
- An RDMA port was in use if such a process has its device open, and the port has sent packets since the launcher first saw it active.
  MPI libraries may open every device, so the first test is not enough. A thread reads the states from sysfs twice a second.

**The coordinator decides** (`planning/dead_ports`), since a launcher can't tell its own cable from the switch. The launcher asks for a
`Swap` each second while the port is down. The coordinator gathers those in rounds of 3 s, and judges when two rounds in a row have the same
nodes. It swaps them if they are at most half of each of their worlds' nodes, and if the spares suffice for all of them. To swap only some
would restart the world on a dead network, while TCP may outwait the outage. Such a swap ignores the hour's rest after swaps that have not
helped, and frees no suspects, so two dead nodes can't take turns.

Until the verdict, and for 18 s at most, the node starts no ranks and its port excuses any failure. After a refusal all is as it was before,
since the ranks may find another way.

The kind of `Swap` is told by the beginning of its reason. A field would be plainer, but this needed no change to the log's types.

## What was tried

`test_launch_dead_ports.py` pulls a cable between network namespaces, under eight stacks over TCP, and under the MPI library.

RDMA ran in four machines under qemu, with Debian's Linux 6.1 and Soft-RoCE: three with a rank each, and a spare. Node 1's second link lost
its carrier for good. Each row is one run, on shared cores, and each ended with status 0 and the right sum. That rig is not in this repository.

| Stack | Node 1 was swapped after |
| --- | --- |
| Open MPI 4.1, UCX rc | 10.8 s |
| Open MPI 5.0, UCX rc | 10.7 s |
| MPICH 4.3, libfabric verbs | 10.0 s |
| MPICH 5.0, UCX rc | 7.8 s |

With Open MPI 5.0 and UCX rc, the switch also dropped node 1's packets while its carrier stayed. After 12 s of that the world restarted and ended rightly.
When it lasted for good, the job ended with 124 and the spare was never used.

The first version read `/proc/net/tcp` a second time at each loss. One read walks the kernel's whole table, which took 47 ms here, and up to
1.7 s beside twelve spinning ranks on two cores. Two of about 50 such runs failed, and the one whose log was kept shows that the launcher passed for frozen.
The two uses now share one read, which still takes place in the launcher's loop. The tests have a process timeout of 60 s for that reason.

## What is left

- **A silent fault** leaves the port up. It needs probes over the ranks' network, and launchers do not know each other's addresses there.
- **A port that was dead before the ranks used it**, as on an idle spare, is not known to be theirs.
- A world in which only a few nodes use the network makes an outage of all look like a fault of those few.
- An InfiniBand port also counts its management packets, and every port those of other programs. An idle port of an open device may so pass for used.
- Each report's outcome is an entry in the log. A long outage of many nodes writes one for each node and second.

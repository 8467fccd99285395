# Riding out a loss of carrier

**Problem.** Linux drops its neighbour entries with the carrier. A packet sent meanwhile begins an ARP request that is lost, and is repeated after 1 s.
Until then the node can't answer that neighbour. Its daemon wrote to exactly its witnesses, so a flap of 0.2 s evicted it.

| Option | Outcome |
| --- | --- |
| Add 1 s to the ride-through | No: every real loss would pay it, and the node would be out of touch anyway |
| Bystanders probe at the last Beat before a verdict | Built. It runs beside the witnesses' last sample, so it adds no wait. Alone it can't help a small job's coordinator, which writes to everybody |
| Send nothing without a carrier | Built. It goes by each peer's route, so the address may be on `lo`. `SO_DONTROUTE` keeps TCP's own retries from asking for a gateway |
| Give up links without a packet | Built, since we found no reversible way to silence TCP towards a neighbour. Every second link whose peer has lately taken a probe is bound to `lo` and reset |
| Ask acquaintances for Beats on return | Built, so that the node stays in touch |
| Delete the pending entries | Needs a privilege |
| Have peers send ARP requests, which mend the entries | Needs a broadcast, or an address outside the job |

Evictions in 8 flaps, half of them the coordinator's, with a namespace and a tap device for each node, on a busy shared machine.
A firewall drops new connections on all nodes. The last column has `arp_evict_nocarrier=0`, and then `--node-timeout 4s`. Empty cells were not run.

| Case | 0.4.0 | Now | With the sysctl; the timeout |
| --- | --- | --- | --- |
| 8 nodes, 0.2 s | 7 | 0 | |
| 3 nodes, 0.4 s | 8 | 0 | |
| 8 nodes, 0.4 s, another program writes to four peers | 8 | 0 | |
| 8 nodes, 0.4 s, behind a gateway | 8 | 0 | |
| 0.3 s in each second, six times | | 0 of 4 series | |
| 0.2 s behind a gateway that another program writes to | | 8 | 0; 0 |
| 5 nodes, 0.2 s, another program writes to all peers | | 8 | 0; 0 |
| 0.3 s, a firewall that is 2.5 s old | | 0, and 4 rollbacks | 0, and 1 rollback; 0 |
| 0.3 s, a firewall that is 0.1 s old | | 3, and 1 rollback | 0; 0 |

**What failed.**

- Links were first given up whatever the settings. Behind a new firewall that evicted in 4 of 8 with the sysctl, and 2 of 8 with the timeout.
- The node first asked its one reachable peer only once, which served it for 400 ms. Calls 25 ms apart reached the last acquaintances after the verdict, so all 24 are now bystanders. The table is from before that.
- Linux reports a tap's loss of carrier at most once a second for the whole machine, so 0.4.0 passed runs side by side. `ip link show` forces the report.

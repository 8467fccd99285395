# A flap just after a firewall had barred the side paths evicted a live node

- **Cause.** A proof is trusted for 7 s. A firewall that began in that time silenced both questions of the [side path](../side-paths.md), so the verdict waived the ARP wait.
- **Fix.** Two more ways to hear the node, which need no proof because they can only keep the wait.

  | The firewall | What still answers |
  | --- | --- |
  | Drops new connections and datagrams, but keeps open connections | The node's kernel, on an idle link-local connection that each witness holds. It works while the daemon is paused |
  | Drops all IPv6 | The daemon, by [a notice of its flap](quick-flaps-evict.md) to the subnet's broadcast address |

- **Rejected.** Fresher proofs only narrow the window: one for each Beat would cost an idle node 90 connections a second.
  Writing to the held connection with every probe would use up TCP's first ten segments during the outage. So it is written to only in the sample that can complete the verdict.
- **Cost.** A descriptor at each end of each side path, about 18 in a daemon. A lost node answers neither way, so its verdict comes as before.
- **Tests.** `SidePaths.AFlapJustAfterAFirewallHasBarredTheSidePathsEvictsNobody`, which was the expected failure, `OneSubnet.AFlapJustAfterAFirewallHasBarredIpv6EvictsNobody`,
  and on real kernels `test_a_kernel_answers_aside_past_a_firewall_that_has_just_begun`.
- **Left.** If open IPv6 connections are cut, and the daemon is paused or its broadcasts are dropped too, no packet leaves the node. Only a wait for every lost node could cover that.

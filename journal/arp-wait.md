# Waiting out ARP's retry

**Problem.** One packet during a loss of carrier puts its neighbour out of reach for a second. [Muting the daemon](loss-of-carrier.md) keeps neither other programs nor the kernel quiet,
and a switch's port may forward only after the carrier is back. Behind a gateway the node then sends nothing for up to 1.6 s. For that long a flap and a power cut look the same, so only a wait can tell them apart.

**Decision.** Every wait that must outlast an outage is longer by `Settings::arp_wait`: the verdict, the span of touch, and both lengths of the lease.
It is 1.1 s, and 0 for a job on loopback addresses. `pset init` logs it, so all daemons agree on the lease. Older logs lack it, and get 1.1 s.

| Option | Outcome |
| --- | --- |
| A longer default node timeout | No. A job that names its own timeout would lose the protection, and touch and the lease would grow by 2.2 and 3.3 s |
| Wait only behind a gateway, or where `arp_evict_nocarrier` is 1 | No. Small jobs on one subnet fail too, entries also age out in a long silent outage, and routes change after `pset init` |
| Bystanders, the rule for watches that missed a return, and greetings | Deleted. They looked for a neighbour that was still in reach, and greetings spoiled those on a port that forwards late |
| Delete the muting too | No. A flap within a second of the last one flushes the pending request and loses the next, so a node that writes in each is never heard. `test_quick_flaps_in_which_another_program_writes_stop_nobody` shows that |

Touch first grew only by the wait. A second flap behind a firewall then rolled back 6 of 40 jobs on busy cores: the coordinator stepped down during the silence, and the election came too late.
So touch has two election timeouts more, and 40 of 40 passed. A later step-down would have held up the majority after a one-way cut.

**Cost.** Off loopback a lost node is repaired 1.1 s later, new ranks start 1.1 s later, and a node that is cut off says `OUT_OF_TOUCH` after 2.9 s, where it took 1. A crash costs the same as before, and so does a refusal.
`pset init --arp-wait 0s` brings the old times back.

**Left.** That series of flaps with another writer. The node sends no packet for as long as it lasts, just like a dead one.
Behind a gateway the node's [own packets](bugs/flap-behind-a-gateway.md) can do the same: three flaps 0.6 s apart evicted in 2 of 64 runs, at a load of 146 on 32 cores. Those two were not traced.
The expected failure forces that race, in place of a test that mostly passed.

**What guards each part.** Each was taken out in turn, and these tests then failed.

| Taken out | Test |
| --- | --- |
| The whole wait | `CarrierLoss.AFlapCostsNoRank…`, `AFlapOfEveryLink…` |
| The verdict's wait | `CarrierLoss.TheLastNodeBack…` |
| Touch's two election timeouts | `CarrierLoss.TouchLeavesTime…` |
| The muting, or only `SO_DONTROUTE` | `test_a_daemon_without_a_carrier_does_not_ask_for_its_gateway` |

The simulator can't play a silence of 1.5 s behind a firewall that drops new links. It closes a stalled link after the idle time and has no standby take over, so its nodes stay apart.
Real daemons rode out a flap of 0.45 s there, with another program's write at its end, in 4 of 4 runs.

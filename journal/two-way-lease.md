# Keeping old ranks from running beside a later world

**Problem.** A new world waited 1.7 s after any change of members, and a launcher stopped its ranks 1.5 s after it had last *heard*
the job. A launcher that stalled gave its ranks 0.6 s more. A node behind a growing delay kept hearing old beats. And the wait was
paid after a drain too.

**Decision.** A [lease](../docs/protocol.md#the-lease) that only the coordinator's hearing the node renews. The options below were
weighed by argument; only the chosen ones were built. Where a planted bug is named, the simulator shows the other option to be wrong.

| Question | Rejected | Chosen |
| --- | --- | --- |
| From when it counts | The beat's arrival: a late beat outlasts what the coordinator, or its successor, reckons (`lease-from-arrival`). The beat before: safe, but a beat shorter | The arrival, less the round trip that the coordinator measured |
| A launcher declared dead while its daemon is heard | Never granting to that node again: its slots come back as spares | No grant until the entry commits (`lease-in-mid-round`), and none counts before it is applied (`lease-unaware`). The launcher reads the lease first and the view second |
| A new term's first grant | At its first beat: an older, uncommitted ousting could still commit later, with too short a wait | After its first commit. It takes all earlier leases to last until its election plus one lease (`lease-of-last-term`) |
| Who keeps the wait | Each launcher: a newcomer has not seen the entry. The coordinator alone: an election would restart it | Every daemon. Beats shorten it for one that replays old entries |
| Who stops the ranks | The launcher may stall, even between a look at the lease and its SIGCONT. The warden may be waiting for a program's file | The backstop. Its timer sends SIGCONT, which wakes it though it is stopped. A child looks at the lease itself before its exec |
| All of pset killed at once | The parent-death signal alone, which misses a program behind a wrapper | A pipe whose closing makes the kernel kill the rank's process group |
| A launcher in another time namespace | The library's estimate of the daemon's clock, which errs on the long side | The kernel's own offset |

**Measured.** 16 pretend nodes of 2 stand-in ranks, 12 faults of each kind. The three jobs and a build shared 3 cores.

| Fault | Until the last new rank's `main`: least, median, most | Least time from an old rank to a new one |
| --- | --- | --- |
| A silent loss | 1,692, 1,762, 1,808 ms | 560 ms |
| A cut | 1,608, 1,731, 1,909 ms | 510 ms |
| Unheard for 0.45 s, then cut off with its daemon killed | 1,678, 1,739, 1,950 ms | 258 ms |

**Grace without a majority went first.** It inferred from closed ports that no later world could run, and a firewall passed for that.
Signalled daemons now stay for the ranks.

**Costs.** A coordinator takes replies only to its last six beats. So a node whose round trip stays above 0.6 s keeps its slots but gets
no lease, and its launcher leaves after `--stall`. An election whose first commit comes after the leases' end stops all ranks until then.

# A short lease that stops no bystander

**Problem.** New ranks reached `main` 1.76 s after a silent loss, since they waited out a [lease](two-way-lease.md) of 1.5 s. The target is 1.1 s.
But a hiccup may stop ranks only on its own nodes, and grants come through relays from one coordinator. So the lease had to outlast their stalls, and an election.

**Decision.** [Two lengths](../docs/protocol.md#the-lease). A grant gives 0.75 s, and any peer can extend that up to the old 1.5 s. The entry still logs the long wait.
The coordinator shortens it once every other seat has said that it extends no ousted node's lease. So only a node that reaches nobody has the short lease,
and whatever goes wrong with those replies only brings the long wait back.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who extends | A few fixed peers: they need links of their own, and may be in the hiccup | Anybody, the parent first. A healthy job sends nothing for it, nor one without launchers |
| A silent peer | Ignoring it: it may be cut off with the ousted node (`lease-extension-unawaited`). Awaiting it: a long-dead node would cost every later repair | It extends only within its own ceiling, which the coordinator knows |
| What the asker must have applied | All that the peer has: behind a stalled relay, it lacks that in a busy job | The last ousting (`lease-extension-unaware`) |
| The short length | 0.7 s, which was built first: a cut of 0.5 s could end it | 0.75 s |
| A brief stop | Treating it as an outage: the ranks would need a majority to go on, and their failures would be excused for 5 s | For 0.5 s only the backstop acts |

## Hiccups

The plain short lease, without extensions, is commit 55b2abeb, on the branch `plain-short-lease`. These runs had 0.7 s as the short length, and 32 nodes with a fan-out of 4.

| Lease | Simulated, `LeasesInHiccups` | `bench/world/hiccups`, side by side for 400 s: stops on a hiccup's nodes, and on others |
| --- | --- | --- |
| Long | | 54, 0 |
| Plain short | In one hour, 1,662 bystanders lost it, in 206 of 1,124 rounds | |
| Short, extended | In three hours, none | 61, 0 |

The seven further stops were in restarts of a daemon and in cuts, after which TCP is slow to resume.

**The long real run lasted 25 minutes, not an hour, and was not clean.** It played 362 hiccups on 2 cores, beside builds, simulations and, for 17 minutes, two spinners. No world restarted.
For 17 minutes no bystander was stopped. The rest had 1,820 such stops, in 62 hiccups:

- 57 came in 7 minutes in which the host stole half of the machine's time. A sleeping meter then found cores stalled for up to 865 ms, so every node was in a hiccup.
- 5 came in 50 s in which 20 other jobs and a test suite started on the same cores. The meter saw no stall of 120 ms, so starvation is only the likely cause.
  Launchers have since looked more often at a lease that is running out, and it is 50 ms longer. That load was not played again.

So a node that stalls for about half a second now has its ranks stopped for a moment.

## Safety

`bench/world/overlaps` played 1,001 faults of eleven kinds, at 0.7 s, in 20 jobs on 2 busy cores. No old rank ran beside a later world, and the least gap was 309 ms.
Busy cores delay new ranks: in 110 faults on quieter ones, at 0.75 s, it was 256 ms.

## Time

`bench/world/lost-node --rest 1.2`, with all nodes on 2 cores. Each entry is the median / worst, in ms.

| Nodes × ranks | Faults | New version | First `main` | Last `main` |
| --- | --- | --- | --- | --- |
| 16 × 16 | 91 of other nodes | 596 / 724 | 940 / 1,025 | 1,224 / 1,376 |
| | 9 of the coordinator's | 609 / 665 | 1,814 / 1,869 | 2,071 / 2,226 |
| 16 × 1 | 24 of other nodes | 599 / 630 | 940 / 973 | 956 / 1,014 |
| | 1 of the coordinator's | 595 | 1,787 | 1,823 |

So the target is missed there: the median of all 100 is 1,237 ms, of which two cores take 0.29 s to start 256 ranks. It was not run with cores to spare.

**The long wait remains** if another node has fallen silent within 1.5 s, as in a rack's loss, or if the lost node is deaf but still asks its peers.
It also remains for 1.5 s after an election if any seat is dead or retired, since a new coordinator can't tell when that one last had a grant.
The benchmark gives each job five faults, so most of its coordinators are lost beside such a seat.

`--start-early` spends either wait inside `MPI_Init`, by holding the first fence. Its gain for a program that is slow to start was not measured.

## The real hour

`bench/world/hiccups --progress` ran on 2 cores, beside two spinners and mostly a second such job. The host stole CPU in bursts. No world restarted, so `--progress-limit 10s` found no false hang in steps of up to 7 s.

| Build | Seconds | Hiccups, suspensions | Hiccups that stopped bystanders | Those with under 250 ms stolen |
| --- | --- | --- | --- | --- |
| Before the fix | 3,601 | 822, 13 | 143 | 7 |
| After it | 2,701 | 652, 11 | 55 | 2 |

Their steal differed, so the rows don't measure the fix.

**The fix.** A launcher stopped its ranks once its daemon had heard no coordinator for 1 s, though peers had extended its lease. So a slow election stopped everybody.
Now the lease must be over too. With three of five nodes paused for 1.2 node timeouts, the other two were stopped before, and are not now.

**The target of no bystander is missed.** In one of the two quiet cases nearly all stopped at the ceiling, probably in an election of over 1.4 s. The other, with 220 ms stolen, was not traced.

**The short lease stays, since the long one misses it too.** Side by side for 14 minutes, before the fix, 30 hiccups stopped bystanders with the long one and 40 with the short. They were not compared on a quiet host, nor after the fix.

# A record check of 0.7.0's core and lost nodes

A model that wrote none of pset's code listed what the manual promises about this release's changes to the core. It then recorded
what real clients sent and got back while nodes failed under load, and checked each record against those promises and the older ones.
It found no broken promise. Two older checks failed at 40 nodes, because they were stricter than the manual.
[A second check](record-check-0.7-again.md) has replaced those two, and covers `--flush` too.

The checker is the one that was used on 0.6.0, with additions, and is not in this repository. All nodes were on one machine with 32 cores,
whose load average was between 5 and 160. In the runs *on cables*, each node had a network namespace of its own on a bridge.

## The promises

| Promise | How it was checked |
| --- | --- |
| Promises 1 to 6, and no false eviction | About 90 checks compare every view, list, meeting and commit with the history that three nodes read back at the end. |
| A verdict waives the ARP wait if the node has side paths. | A wholly silent node must go after 0.5 s and before 1.6 s. Without IPv6 it must go after 1.6 s. |
| A short loss of carrier evicts nobody. | Cables were pulled for up to 0.36 s, also while another program wrote to every peer. |
| A node that reaches nobody runs its ranks for 0.55 s. | Each rank notes every 5 ms that it runs. The check allows the 50 ms of the manual's assumptions. |
| Promise 7 holds with bars and dated votes. | Single nodes, coordinators, racks and scattered minorities were cut off. Others first reached just one peer, and then none. |
| New ranks wait for `--fence-command`, which names only lost hosts. | The command took 1 s, and failed one time in four. |
| A follower is woken for its sets, and `pset_wait` gives every view in order. | Half or more of the members called `pset_follow`. Some of those named none of their own sets. |
| `pset_rebuild_any` meets on the set that takes the spare. | Ensembles had 18 sets and a pool of 14 spares. All checks of meetings apply to those calls. |
| Above 17 nodes, a node outside a repair's audience hears within a Beat. | The ensembles had followers on any node, and hardly any 'latest' or publish. The check allows 1 s. |
| One entry can repair several sets, with several alarms. | Up to five members died at once, and all sets had to meet again before anybody attached. Coordinators also failed amid repairs. |
| In a busy job, commits and meetings ride on the Beat, and commits are logged as rows. | About 1,000 commits a second went to 350 sets. The log must have each confirmed commit, in order, and no refused one. |
| A skip draws one row for all names, and versions rise. | Quorums were forced with `pset recover`, and disks were torn or emptied. |

## The runs

| Kind | Nodes | Result |
| --- | --- | --- |
| Every kind of call, under faults drawn from about 45 kinds | 3, 5, 20 | All checks held. |
| The same calls on cables, under cuts and losses of carrier | 3, 5, 40 | All checks held, but for the two below. |
| Ensembles that were still, working or busy | 20, 24, 40 | All checks held. |
| Launched worlds under up to three faults at once, with MPICH and with the MPI library | 3, 5, 7, 12, 20, 40 | All checks held. |
| A sound record, forged in 42 ways | 5 | Each forgery was caught. |

Earlier runs were on d5e39d52. A series of twelve parts, which takes 3.5 minutes, was then played on f7d45276 and on 20808e2e.
In three plays, the first of which had eleven parts, only the part with 40 nodes on cables failed, and it did so twice.

| Figure | Measured |
| --- | --- |
| From a node's silence to its verdict, at worst in each run | 0.53 to 0.81 s, and 1.72 s without IPv6 |
| The least time for which a cut-off rank had been stopped when a successor started | 0.26 s |
| The slowest refusal on a minority's side | 1.53 s |
| The latest wake-up of a follower, after anybody had seen the version | 0.10 s |
| The median commit in a busy job of 40 nodes | 0.04 to 0.09 s |

Two controls show that the new faults bite. With `--arp-wait 0s` and no IPv6, the pulled cables caused 11 false evictions.
On 0.6.0 a cut-off node's ranks ran for 1.73 s, which broke the check of the shorter lease.

## The checks that failed

One wants the processes of a cut-off node gone before a cut of over 4.7 s ends. It also applies that to nodes which can send but receive nothing.
For those the manual gives the process timeout of 5 s, and up to 3 s more for a burst. When 19 of 40 nodes were cut in that way,
the last verdict came after 6.7 to 7.7 s, and on 0.6.0 after 6.7 to 6.9 s. So the check can fail at 40 nodes on either release.
It was left as it is, and a second check holds such nodes to the manual's 8 s, with 0.5 s for the machine. That one has held.

The other wants every member to collect a meeting that held. It failed once: a member of a cut-off node got `PSET_EVICTED` from its rebuild.
Another of its threads had been told `OUT_OF_TOUCH` about another set, before that rebuild began. The manual says that such a rebuild does not collect the last meeting,
but the check allows that only after a check of the same set. The client's code applies it to the whole attachment, as in 0.6.0. This case was not played on 0.6.0.

## Mistakes of the checker

- `pset log` cuts long lists of processes short, and the checker lost some evictions that way. It now counts all of a silent node's processes as evicted, and each must have deserved it.
- The new fault that leaves a node one peer was at first counted as a cut, which showed 16 margins under 200 ms. In each of them the node was in the next world,
  so its launcher had seen the old ranks gone. The margin is now due once that node is wholly cut off, or the job has taken it for silent.
- Of three nodes, one is cut off if the other two reach only each other. Its eviction was at first called false.
- The launcher's message about the fence command, which failed on purpose, was at first taken for a rank's crash.

## What was not checked

The runs had no routers, no interfaces without ARP, no drifting clocks and no job of over 40 nodes. They did not cover `--flush`, or `pset status` on the ARP wait.
Bars, dated votes and audiences were checked by their effects, and not on the wire. The new checks have no forgeries.

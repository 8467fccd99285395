# An idle standby link between parent and child

**Problem.** The link that carries Beats is at its worst after an outage. TCP holds something to repeat. Without a carrier that [puts the neighbour out of reach for 1 s](loss-of-carrier.md).
The link can be given up, but behind a firewall no other opens.

| Option | Outcome |
| --- | --- |
| Silence TCP on the busy link, reversibly | Found no way without a privilege. Pacing does not hold a retry back, and a socket that is bound to `lo` can't be unbound |
| Wait 1 s more for nodes of small jobs, and behind gateways | Every real loss there would pay, and the node would be out of touch all the same. `--node-timeout 4s` does that job properly |
| Give up every busy link, unless a ping has said that the node is walled | Not built: behind a firewall that has only just begun, the node would be cut off for good |
| A second, authenticated link that stays idle | Built |

The standby is dialled with a pair's first Beat, by either end in turn. It is nudged every 1.5 s, but only just after the peer was heard, so no outage finds anything on it.
It takes over whenever the busy link ends.

Eight nodes with a tap device each, behind a firewall on all that was 0.1 or 2.5 s old, had 16 pairs of flaps of 0.3 s, half of them the coordinator's. Nobody was evicted, and no first flap rolled the job back.
The coordinator's second did in 6 of 8, since no new standby can open.

## No wait for TCP's retry

A verdict used to wait for [TCP's retry](bugs/cut-behind-a-new-firewall.md). The parent now writes to the standby for 20 ms, once the verdict's Beat has reached it, and the wait stays only where there is none.

Medians in ms of 20 losses, from the power cut until all have rebuilt, with 200 nodes of 16 on three cores of a busy machine. The scenarios are those of `scenarios/tail`, cut short.

| | A node | The coordinator | At peak; worst |
| --- | --- | --- | --- |
| Before | 888, 862, 870 | 902 | |
| With the standby, still waiting | 882 | 934 | |
| With nudges | 704 | 743, 707 | 916; 1,311 |
| And datagram copies, and [the succession](a-lost-coordinator.md) | 744, 710 | 750 | 918; 1,223 |

Of the 710, the phase of the Beat takes about 58, the silence 561 and the repair 85. At peak the silence takes 605 in the mean, and the longest was 758; no verdict was 480 ms late any more.

With 2,500 nodes of 16 on 32 idle cores, 7db46b40 and 31694074 ran in turn, with 8 nodes and 9 coordinators lost in each run. The later commit has other work too.

| | A node; worst | The coordinator; worst |
| --- | --- | --- |
| Before | 881, 838, 858; 1,129 | 870, 859, 872; 916 |
| After | 720, 682, 700; 804 | 703, 729, 733; 794 |

That misses the aim of 660. The silence takes 564, the phase about 55, and the repair 73.

**Wrong guesses.**

- The standby was first dialled after 150 ms, to keep out of an election's way. Once the simulator kept the links of a node without power, two scripts showed the old wait for a death just after a start.
- The end of the ride-through was reckoned from the last acknowledgement and a beat. With traffic between Beats that can be after the verdict's Beat, so the first doubt bounds it too.

| Not done | Why |
| --- | --- |
| Doubt after 10 ms, not 25 | It would gain 15 ms, out of a slack of 55. The drill's cuts of 0.5 s lasted 524 to 574 ms |
| Fewer bystanders | They probe beside the last sample, so they add no wait. A stalled node's kernel answers, so it is never accused |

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

# A slow election stops sound nodes' launched ranks (open)

- **Found by** an hour of hiccups.
- **Cause.** Only a coordinator's grant raises a lease's ceiling. The ranks go on after the election, so only time is lost.
- **Narrowed.** Off loopback the [ARP wait](../arp-wait.md) makes the ceiling 2.6 s, where it was 1.5.
- **No fix was built; one was rejected on paper.** Answered pre-votes can't raise the ceiling. They bind nobody, so the old coordinator may come back in its own term, oust the node, and reckon from its own last grant. That would break promise 7.
- **Test.** `test_open_fault[ASlowElectionEnds]`.

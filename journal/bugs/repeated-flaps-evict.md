# The second flap evicted a node of a small job

- **Found by** `test_flaps_of_a_small_jobs_coordinator_evict_nobody`, and explained by `ip monitor neigh`.
- **Cause.** Without a carrier a daemon gave up every second link to a peer that it had lately probed. A deposed coordinator probes nobody, so it kept both of its links.
  TCP's retries then began an ARP request for each peer, and the node could answer neither for 1 s.
- **Fix.** Every link on which TCP has something to repeat or to acknowledge is given up. [A standby link](../standby-link.md) makes that safe behind a firewall,
  and cures the flap just as a firewall begins.
- **Also.** The test's cable had its route before its gateway had an address, which cut a node off for 1 s before any flap. And a daemon that had given up all its links missed the carrier's return.
- **Left.** Behind a gateway one packet is enough. With 8 to 10 jobs on three busy cores, 5 of 164 runs of three flaps evicted. A capture showed probes, datagram copies and TCP's data
  that had left just as the carrier went. Asking the kernel before each ping and each copy too seemed to change nothing, until [a larger sample](flap-behind-a-gateway.md).
  It is not new: side by side, the entry was spoiled in 2 of 12 series of 28 flaps, before and after this fix.

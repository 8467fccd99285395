# A series of quick flaps evicted a node that had neighbours

- **Cause.** Each flap puts ARP's retry off. Witnesses counted afresh only if they saw 60 ms of silence on the side path, so shorter flaps added up to one long outage. The process timeout ran on in any case.
- **Fix.** The node knows of its flaps from the kernel's count of carrier changes, and it still receives. So a witness on its subnet summons it once a Beat.
  For 1.1 s after a flap it answers to the subnet's broadcast address, which needs neither a neighbour entry nor IPv6. The silence and the process timeout then count from that flap.
- **Bound.** A node whose flaps never let a packet out would stop its world for ever, so it is evicted after three process timeouts.
- **Rejected.** Broadcasting unasked would make a storm when a whole switch flaps, and would be lost on a port that forwards late.
  Taking any answer on a side path for life would give the process timeout to a node whose IPv4 is gone for good.
- **Not built.** The notice mends no path, so processes hear `OUT_OF_TOUCH` in a series of over 2.9 s. Links over the link-local address would mend it for the daemons, but not for MPI.
  Copies in datagrams can't do it, since a flap ends the links whose bytes they repeat.
- **Measured.** `bench/world/flaps series --slots 1` evicted in 0 of 48 series, half of them with `--network racks`, on three cores of a busy machine.
  `bench/world/lost-node` ran in turn with the build before, six losses of each kind: the meeting came after 600 to 689 ms before, and after 611 to 715 now. The phase of the Beat spreads it by 100 ms.
- **Tests.** `OneSubnet.ALongSeriesOfInstantFlapsEvictsNobody`, `OneSubnet.ANodeWhoseFlapsNeverLetAPacketOutGoesInTheEnd`, and `test_quick_flaps_that_let_no_unicast_out_evict_nobody`, which failed before.
- **Left.** A node that is alone behind its gateway, or has its address on `lo`, has nobody to tell.

# A long change never got past a path that loses long packets

- **Found by** a model tester of the fixes. The change never committed, members were told `OUT_OF_TOUCH`, and a sound node could be evicted.
- **Cause.** The parcel blocked its link, and its sender looked late. It never became an entry, so nothing blamed the narrow node. Nor was the link replaced, since beats still came the other way.
- **Fix.** A link with long packets on their way is stuck after two of TCP's retries, whether or not the peer is heard. Its successor is dialed with `TCP_MAXSEG` at 536, which holds for both directions.
  So the path is used, and nobody is blamed. With 30 nodes, a change took about 1 s with a narrow coordinator, and 4 to 6 s with every path narrow; the next ones were not held up.
- **Not taken.** `net.ipv4.tcp_mtu_probing` does the same, but only root can set it, for the whole node. `TCP_USER_TIMEOUT` ends the link, and the next is as wide.
- **Behind a firewall** that drops calls to the narrow node, the sender can't dial. So it sets `TCP_MAXSEG` on its listener for 2 s and resets the link, and the peer calls again.
  It does so only after a failed dial, and three retries in vain while the peer was heard, which no cut explains. The test's `walled` case was an expected failure, and now takes about 2 s more than the other.
  At 20% loss with firewalls at both ends, about one long packet in 600 can so cost the only link between two daemons.
- **Test.** `test_a_long_change_gets_past_a_coordinator_on_a_narrow_path`, which was an expected failure.
- **Cost.** A cut or heavy loss during a long message also leaves a narrow link, until that is idle or stalls. Headers then take 13% of its bytes on Ethernet, not 6%.

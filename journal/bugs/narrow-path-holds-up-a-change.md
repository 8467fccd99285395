# A long change never got past a path that loses long packets

- **Found by** a model tester of the fixes. The change never committed, members were told `OUT_OF_TOUCH`, and a sound node could be evicted.
- **Cause.** The parcel blocked its link, and its sender looked late. It never became an entry, so nothing blamed the narrow node. Nor was the link replaced, since beats still came the other way.
- **Fix.** A link with long packets on their way is stuck after two of TCP's retries, whether or not the peer is heard. Its successor is dialed with `TCP_MAXSEG` at 536, which holds for both directions.
  So the path is used, and nobody is blamed. With 30 nodes, a change took about 1 s with a narrow coordinator, and 4 to 6 s with every path narrow; the next ones were not held up.
- **Not taken.** `net.ipv4.tcp_mtu_probing` does the same, but only root can set it, for the whole node. `TCP_USER_TIMEOUT` ends the link, and the next is as wide.
- **Still open** if a firewall also drops calls to the narrow node, since only the dialer can ask for short segments. The sender could reset its link and set `TCP_MAXSEG` on its listener.
  That was not tried: under heavy loss with firewalls at both ends, it would give up the only link for good. The test's `walled` case is expected to fail.
- **Test.** `test_a_long_change_gets_past_a_coordinator_on_a_narrow_path`, which was an expected failure.
- **Cost.** A cut or heavy loss during a long message also leaves a narrow link, until that is idle or stalls. Headers then take 13% of its bytes on Ethernet, not 6%.

# IPv6 and ephemeral ports got misleading messages

- **Showed.** `[::1]:23456` was "not a number or a rising range", and a name with only an IPv6 address merely did not resolve. Where a site has lowered
  `ip_local_port_range`, any connection can take a daemon's port, and the message blamed another job.
- **Fix.** The first two name IPv6. A daemon warns at its start if its port is ephemeral and not reserved. It can't move, since all nodes must agree on the port.
- **Tests.** `Hosts.*`, `LookUp.SaysThatAHostHasOnlyIpv6` and `test_a_daemon_warns_of_a_port_that_outgoing_connections_may_take`.

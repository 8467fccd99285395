# `node1 16 node2 16` gave one host

- **Cause.** The second name passed for a rack, and the second count overwrote the first.
- **Fix.** A second count or a repeated key on a line is refused, and so is `n1:16 n2:16`. `n1 n2` is still a host and its rack.
- **Test.** `Hosts.ASecondHostOnALineIsNotTakenForARack`.

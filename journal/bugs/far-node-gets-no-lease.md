# A node that answered too late for a lease held up its world

- **Found by** reading. With a round trip of 0.6 s or more its ranks stayed stopped, and it kept its slots.
- **Cause.** Only `--stall` ended that.
- **Fix.** After a process timeout in touch and without a lease, the launcher asks for a spare in its place. Its daemon sends that request without first asking
  a majority, which timed out at a round trip of 2 s. Counting renewals that came too late was tried first, but such a node gets none.
- **Cost.** A swap that is asked for just as an outage begins may take effect just after it.
- **Test.** `test_a_node_too_far_for_a_lease_gives_way`.

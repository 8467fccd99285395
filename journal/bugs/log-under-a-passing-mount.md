# A mount that came and went stopped the job for good

- **Found by** a model tester.
- **Showed.** After a mount over their folders had gone again, no daemon had a vote, even after a restart.
- **Cause.** The mount on top became a required one, so the first disk passed for a bare mount point.
- **Fix.** Only the mounts with which the daemon started are required.
- **Test.** `test_a_mount_that_comes_and_goes_costs_no_vote`.
- **Cost.** See [what is left open](../which-log.md).

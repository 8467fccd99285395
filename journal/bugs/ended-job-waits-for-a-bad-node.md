# An ended job waited for ever for a launcher with a frozen disk, or without descriptors

- **Found by** `test_a_bad_node_costs_no_job`, after `pset end`.
- **Cause.** The first blocked in removing its link from the daemon's folder, before its last report. The second could not read `/proc`, and so never knew that
  its ranks had left nothing running.
- **Fix.** A thread removes the link, and is given 2 s. The warden says when it has reaped its last child. If something is left and can't be seen for
  `--linger`, it is killed, and the status is 74.
- **Cost.** One message from the warden.
- **Test.** `test_a_bad_node_costs_no_job[in-place-hung_disk-spare]` and `[in-place-no_descriptors-spare]`,
  `test_a_launcher_without_descriptors_waits_for_a_leftover_only_for_the_linger`.

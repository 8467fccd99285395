# The report called a job whole beside a paused daemon, and after a set was emptied

- **Found by** a model tester of the operator's tools.
- **Cause.** A daemon that did not answer made its folder pass for a saved copy. After the end, no emptied set counted.
- **Fix.** A daemon's own folder whose log has no end gives no verdict. A set counts if its last members were lost.
- **Test.** `test_a_node_whose_daemon_does_not_answer_gets_no_verdict`, `test_a_set_whose_last_member_was_put_out_counts_after_the_end`.
- **Cost.** For a job that was killed, a verdict takes a copy of `log` and `archive`, or a whole local cluster's folder.
- **Also** from that tester: an empty set under a name that had been used before passed for emptied, by the rule for older logs. Its entry now says that it has had no
  member (`test_a_name_that_is_used_again_for_an_empty_set_is_not_emptied`).
- **Then** a tester of this fix killed a whole local cluster just after a fault. The disks' commit index lags, so the fault was left out. Entries beyond it now mean no verdict
  (`test_a_cluster_that_was_killed_just_after_a_fault_is_not_whole`).

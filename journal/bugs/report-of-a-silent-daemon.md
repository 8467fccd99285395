# The report called a job whole beside a paused daemon, and after a set was emptied

- **Found by** a model tester of the operator's tools.
- **Cause.** A daemon that did not answer made its folder pass for a saved copy. After the end, no emptied set counted.
- **Fix.** A daemon's own folder whose log has no end gives no verdict. A set counts if its last members were lost.
- **Test.** `test_nor_does_a_node_whose_daemon_does_not_answer`, `test_a_set_whose_last_member_was_put_out_counts_after_the_end`.
- **Cost.** For a job that was killed, a verdict takes a copy of `log` and `archive`, or a whole local cluster's folder.

# The first signalled node to leave cost the others their last checkpoint

- **Found by** a model tester, at `scancel` of a program in which only rank 0 saves. If SIGTERM reached rank 0's node 300 ms late,
  6 of 6 checkpoints were never written. Where one was written, `pset checkpoint` could fail with "no longer current".
- **Cause.** A launcher left as soon as its own ranks were gone, which makes a new version. Launchers that had had no signal then killed their ranks,
  and the log takes no commit from an old version.
- **Fix.** `JointExit`: a signalled launcher keeps its slots through two fences, "all are signalled" and "all ranks are gone".
  The first gets the node timeout, and the second `--grace`. A new version, the job's end or a second SIGINT ends the wait, so no fault's repair is later.
- **Cost.** A node that is signalled alone leaves no sooner than one node timeout after its signal. If all are, each stays for the slowest.
- **Test.** `test_ranks_that_are_signalled_last_write_and_commit_their_checkpoint`. The tester's script now loses 0 of 6.
  Two tests that need an early leaver now send it a SIGINT: `test_the_last_barrier_outlasts_a_cut_during_which_the_other_launchers_leave`
  and `test_a_launcher_that_leaves_while_rounds_are_slow_is_no_fault`.
- **Left: a signal that is later than the node timeout.** In one run an operator takes a single node away, and the world must go on with a spare. In the other, the rest
  of the job's signals are late. Until they come, all nodes see the same. A longer wait moves that line and delays every such repair, but no finite one removes it; `--node-timeout` sets it.
  `test_ranks_that_are_signalled_over_a_node_timeout_late_write_their_checkpoint` is expected to fail.
- **Left: the MPI library.** Its ranks are the members, so their own exit ends the world. No fix was tried. It would have the daemon hold back a death while the node's launcher is signalled.
  `test_ranks_commit_their_last_checkpoint_though_others_die_of_sigterm_at_once` is expected to fail.

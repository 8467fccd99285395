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
  That was [fixed later](late-signal-costs-the-checkpoint.md).
- **The MPI library** needed [a fix of its own](sigterm-death-ends-the-world-in-place.md).
- **Failed attempt for the MPI library.** A signalled launcher set a flag in its report to the daemon, and went through `JointExit` on the last world that its ranks had met on.
  Until it left, the daemon held back the closing of its processes' connections, and counted them as alive. That took 30 lines. On three nodes of two ranks:

  | Run | With the attempt |
  | --- | --- |
  | Only the launchers are signalled, as in the test | Commits in 6 of 6 runs, and in 6 of 6 with ranks that sum arrays |
  | The launchers, and at once every rank | Commits in 5 of 6: a death can reach the daemon before the flag |
  | Every rank, and 20 ms later the launchers | Commits in 0 of 3 |
  | The other ranks answer with `pset_leave` | Commits in 0 of 6: a leave is a new version too |
  | One launcher is signalled, its ranks exit with 0 without their results, and 0.5 s later the others call `pset_end(0)` | **The job gets 0** in 3 of 3; without the attempt, 74 |

  The last row is worse than the bug: a log that lacks a death can't fail the job for it. A whole fix would also count held deaths at the end, hold back `pset_leave`,
  and have the daemon ask the launcher about every death, which delays each repair. None of those was tried.

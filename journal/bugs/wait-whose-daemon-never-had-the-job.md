# `pset wait` gave up if its daemon died before `pset init`

- **Found by** a model tester of the operator's tools.
- **Cause.** It asked other daemons only about a job whose id its own node had shown it.
- **Fix.** It keeps the hosts that its empty daemon was given, and pings them. It follows a job that has a beat, or that has ended on a peer which it has seen empty.
  Any other may be an earlier run of the same name. It gives up if half of the hosts have no daemon.
- **Tests.** `test_wait_follows_a_job_that_began_after_its_daemon_had_died`, which was expected to fail before. The two after it guard against too much.
- **Then.** If the daemon had gone before the first look, no list of hosts was at hand. The note `job` now has up to 32 of them.
  `test_wait_follows_a_job_whose_daemon_here_died_before_both_began` was seen to fail without that.
- **Cost.** Beside a majority of empty daemons it now waits for ever, as on their own nodes, and `--stall` does not act.

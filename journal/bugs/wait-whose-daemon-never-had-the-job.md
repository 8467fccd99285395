# `pset wait` gives up if its daemon dies before `pset init` (open)

- **Found by** a model tester of the operator's tools.
- **Cause.** It asks other daemons only about a job whose id its own node has shown it.
- **Not tried.** It could ask as an empty daemon does, but must then guard as that does against an earlier run of the same name.
  Empty daemons answer no pull, so an end that it hears of may be that run's. A job that it sees running would be safe to follow.
- **Test.** `test_wait_follows_a_job_that_began_after_its_daemon_had_died` is expected to fail.

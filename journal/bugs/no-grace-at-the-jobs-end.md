# At the job's end a node's ranks could be killed with no SIGTERM

- **Found by** a model tester of the launcher, in about one job of ten with 400 slots a node.
- **Cause.** A check says `CHANGED` at the end too. The launcher looked for the end before it checked, and the end could come
  between.
- **Fix.** It looks again after the check.
- **Test.** `test_a_busy_launcher_gives_ranks_their_grace_at_the_jobs_end`, seen to fail without the fix. It widens the race by waking the launchers without a break.

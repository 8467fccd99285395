# A SIGTERM that reached a rank before its launcher cost the last checkpoint

- **Found by** a model's review, and then staged in a test.
- **Showed as** a restart just before the job's stop. The ranks that would have saved their state were killed.
- **Cause.** A scheduler signals a job's processes in some order. A launcher that saw a rank die of it first took that for a crash, and ended the world at once.
- **Fix.** It waits for its own signal as long as [launchers wait for each other's](first-leaver-ends-the-world.md). Any other failure, or a new version, ends the wait.
- **Cost.** If SIGTERM kills one rank alone, and no peer fails of that, the world restarts a node timeout later, within `--grace`.
- **Test.** `test_a_signal_that_kills_a_rank_before_it_reaches_the_launchers_costs_no_checkpoint`, `test_a_rank_that_alone_is_killed_by_sigterm_restarts_its_world`.

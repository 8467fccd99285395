# After a slow answer at a seal, memory won over a newer checkpoint on disk

- **Found by** a model tester.
- **How it showed.** Rank 0's daemon paused for 0.3 s. The next world got `PSET_KEPT=1` beside `PSET_CHECKPOINT=2`.
- **Cause.** Without an answer, the seal was dated by its commit, which is too late.
- **Fix.** It is dated by the last answer, which is too early, and so favours the disk.
- **Cost.** None.
- **Test.** `test_a_later_commit_on_disk_wins_though_the_daemon_was_slow_at_the_seal`, seen to fail.

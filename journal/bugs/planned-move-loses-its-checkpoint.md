# A planned move lost the checkpoint that it had waited for

- **Trigger.** With `--keep`, `--after-checkpoint` acted on a commit in memory. A resize, or a drain of both copies' nodes, then lost that, and all work since the last commit on disk.
- **Fix.** A commit in memory counts only if it is sure to outlive the move: one node of several is drained, and no set shrinks. Otherwise the command says so, and waits for one on disk.
- **Not taken.** Telling the two kinds apart by the daemon's status, which has only the last commit, and so misses one on disk that a seal follows at once. The log is read.
- **Test.** `test_a_planned_move_that_would_lose_the_memory_waits_for_the_disk`.

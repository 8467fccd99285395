# A subshell around a filter is killed before its last step

- **Found by** a model fixer of the launcher, by reading, and shown by a model reviewer: after `(cat p | filter >part; mv part whole) &` the job ends with 0, and there is no `whole`.
- **Cause.** The filters get their grace. The subshell that waits for them reads no pipe, so it is killed like any leftover that sleeps.
- **Fix.** Every leftover gets `--linger`. See [the rules](../the-launchers-rules.md).
- **Test.** `test_what_a_rank_leaves_may_finish`.

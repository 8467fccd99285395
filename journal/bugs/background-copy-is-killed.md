# A wrapper's background copy was killed, and the job ended with 0

- **Cause.** Only what looked like a filter was waited for.
- **Fix.** All that has not detached gets `--linger`, and a kill gives 74. See [the rules](../the-launchers-rules.md).
- **Test.** `test_what_a_rank_leaves_may_finish`.

# The wait for kept files counted as a hang

- **Found by** a model tester. With `--keep` and `--progress-limit`, a job that waited for room ended with 124.
- **Cause.** The watchdog did not know that the keeper held the ranks back.
- **Fix.** That time counts as held up, and so does a start that hangs, which has a limit of its own.
- **Cost.** `--progress-limit` no longer ends a fetch that can never succeed.
- **Test.** `test_a_wait_for_kept_files_is_no_hang`.

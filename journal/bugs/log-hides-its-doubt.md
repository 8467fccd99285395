# `pset log` left out the last commit after a crash, without a word

- **Found by** a model tester.
- **Showed as** a confirmed version that no node's `pset log` showed.
- **Cause.** The stored commit index lags, and only some kinds of gap were printed.
- **Fix.** Every gap is printed, with the number of entries that may be committed.
- **Cost.** A line on standard error.
- **Test.** `test_the_log_tells_of_entries_that_may_be_committed`.

# A second job's saved log hid or replaced the first one's

- **Found by** a model tester.
- **How it showed.** `pset wait --dir saved` gave 0 for a job that had just failed with 42, and a third job's save destroyed the first one's only copy.
- **Cause.** The command never compared the jobs' ids. It also replaced a longer copy by a shorter one, and synced nothing.
- **Fix.** It refuses another job's folder with 2, keeps a longer copy, and syncs files and names.
- **Cost.** Each job needs a folder of its own. A save reads the chosen log once more, and makes about five syncs.
- **Test.** `tests/cases/operator/save-log-mixes-two-jobs` and `test_save_log_keeps_a_longer_copy_of_the_same_job`.

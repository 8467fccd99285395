# A purged folder passed for a first run

- **Found by** a review, and shown by a model tester.
- **Showed.** After a purge of the whole `--flush` folder, the next job started from the beginning and got 0, though it was given the earlier log.
- **Cause.** A folder without an index was always taken for a new one.
- **Fix.** A run inherits whether each world has flushed. Such a world refuses a folder without an index, with 2.
- **Cost.** A run with `--after` can't move to an empty folder. Without `--after` nothing can tell a purge from a first run.
- **Test.** `tests/cases/known/purged-folder-passes-for-a-first-run`, and `tests/system/launch/test_flush_origin.py`.

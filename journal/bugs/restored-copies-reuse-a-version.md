# Folders that were restored from copies used a version twice

- **Found by** a model tester.
- **How it showed.** All daemons' folders were restored with `cp -a`. `ocean@1` had had the member 11, and then had 11 and 12.
- **Cause.** Nothing told a copy of a log from the log, so the restart's election saw no risk and did not skip.
- **Fix.** The first record that is written to a file holds the file's inode number and time of birth. A log in another file counts as torn, so versions skip if half of
  the logs are copies. [The decision](../copied-logs.md) has the options.
- **Cost.** One `statx` for each write, and 11 bytes in each file. A log that is moved to another file system counts as a copy. A disk's image, a copy that is written
  into the existing file, and a copy of a log of 0.7.0 still need `pset recover`.
- **Test.** `tests/cases/known/restored-copies-reuse-a-version` and `test_a_copied_log_skips_by_itself_and_only_once`.

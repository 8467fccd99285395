# Two failed compactions made a daemon give up a sound log

- **Found by** a model tester of storage.
- **Showed.** One compaction had no room for `log.new`, and at a later one the archive's sync
  failed. All three daemons then called their logs overwritten, and nothing committed.
- **Cause.** The archive was cut back by opening it anew. When that failed half-way the old writer
  stayed, with an end beyond the file's.
- **Fix.** The writer moves its own end back first, and then cuts the file.
- **Test.** `BadDisk.TwoCompactionsThatFailInDifferentWaysCostNothing`, seen to fail without the
  fix.
- **Cost.** None.

# A kill while a compaction was being undone left no log

- **Found by** a model tester of storage.
- **Showed.** The folder had `log.new` and `log.damaged.1`, and the next start began an empty log.
- **Cause.** Putting a file back removed the name, and only then renamed the copy.
- **Fix.** What is there gets a second name, and the rename replaces the first.
- **Test.** `BadDisk.ThereIsALogAtEveryStepOfUndoingACompaction`, seen to fail without the fix.
- **Cost.** None.

# Pages that a failed sync had dropped counted as durable

- **Found by** a model tester of storage.
- **Showed.** Daemons were killed between a write and its sync, and their next start met one failed
  sync on ext4. After a clean reboot every log was damaged at that record, and all later versions
  were gone.
- **Cause.** Linux marks pages as clean when their sync fails. The start trusted what it read from
  the cache, and a second sync had nothing to write.
- **Fix.** Every opening writes the last record and the room again before its sync. The bytes are
  those of the first reading, since the pages may leave the cache before the disk recovers.
- **Test.** `BadDisk.ARecordWhoseSyncFailedForItsPredecessorIsWrittenAgain`, seen to fail without
  the fix. Also `ARecordThatLeavesTheCacheBeforeItCanBeSyncedIsNotLost`.
- **Cost.** A start writes one record and up to 36 KiB twice, and reads the log up to four times
  more. Not measured.

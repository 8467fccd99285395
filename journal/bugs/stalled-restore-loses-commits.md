# A restore that stalled started the job on half a log

- **Found by** a model tester.
- **How it showed.** Backups were copied under blank daemons, and the source paused. The job got a quorum with 139 of 300 sets.
- **Cause.** Two equal looks passed for a finished copy.
- **Fix.** A running daemon gives way only to a log that ends in room, as only a whole one does. A torn write in that room does not count against it; at first it did, as a model tester found. A compacted log now ends so from the start. A lease on the file would not do: the daemon itself has it open, and a copy that died has no writer.
- **Cost.** A whole log without room, as just after a record of over 4 KiB, needs a restart of the daemon, which says so.
- **Test.** `RoomyLog.ABlankDaemonWaitsForTheRestOfACopy`.

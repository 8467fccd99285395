# An interrupted `rsync -aP` started the job on part of its log

- **Found by** a model tester, in [the fix for late mounts](late-mount-without-room.md).
- **Showed as** a quorum with 540 of 1,500 sets, after backups were restored under blank daemons and the copies were interrupted.
- **Cause.** A log without room was taken if its last write was before the daemon's start. `rsync --partial` dates what it has copied to 1970.
- **Fix.** The inode's time of change must be that early too, and no tool can set it. That had failed before, because the daemon's mark against cleaners changed whatever log was at the path. It now marks only the one that it holds.
- **Test.** `RoomyLog.ABlankDaemonWaitsForTheRestOfACopy` dates its part back.
- **Cost.** A whole log without room that is copied or renamed into place under a running daemon needs a restart of the daemon, which says so.
  That is open: its bytes are those of a longer log's copy that stopped there. `test_blank_daemons_take_whole_copies_without_room` is expected to fail. The loss was worse.

# A late mount stopped the job if the last record was long

- **Found by** a model tester of the core.
- **Showed as** "now holds what may be part of a log" on every node, until the daemons were restarted.
- **Cause.** Only room at its end told a whole log from half a copy. A record over 4 KiB can use that up, and a cut after a torn or failed write leaves none.
- **Fix.** A log that was last written before the daemon opened its own needs no room. A start would have taken it too.
- **Not chosen.** Room in the long record's own write would make a torn append look like damage. Room after it takes a second sync. The inode's time of change was tried, and did not work.
- **Test.** `test_daemons_that_start_before_their_disk_go_on_with_its_logs[False]`, seen to fail without the fix. The tester's script passes too.
- **Cost.** None. A daemon still waits, and says so, if its clock is behind the log's last write.

## With no log below the mount point

- **Cause.** The time of the daemon's start came from its own log, so on a full disk it had none. It also opened the late log for writing before it judged it, which made that look new.
- **Fix.** It takes the time by touching its directory, which needs no room, and looks at a late log before it opens it.
- **Test.** `test_daemons_that_could_make_no_log_take_late_ones_without_room`, which was an expected failure.

## With a clock that is behind (open)

Take a whole log without room, whose last write is dated after the daemon's start, and [a restore that has stalled](stalled-restore-loses-commits.md) at that record on a disk that was just mounted.
The bytes and dates are the same, and to start on the second loses commits. Only room after every record would tell them apart. That costs a second sync, and was not built.
`test_daemons_whose_clocks_are_behind_take_late_logs_without_room` is expected to fail.

# A late mount stopped the job if the last record was long

- **Found by** a model tester of the core.
- **Showed as** "now holds what may be part of a log" on every node, until the daemons were restarted.
- **Cause.** Only room at its end told a whole log from half a copy. A record over 4 KiB can use that up, and a cut after a torn or failed write leaves none.
- **Fix.** A log that was last written before the daemon opened its own needs no room. A start would have taken it too.
- **Not chosen.** Room in the long record's own write would make a torn append look like damage. Room after it takes a second sync. The inode's time of change was tried, and did not work.
- **Test.** `test_daemons_that_start_before_their_disk_go_on_with_its_logs[False]`, seen to fail without the fix. The tester's script passes too.
- **Cost.** None. A daemon still waits, and says so, if its clock is behind the log's last write, or it could make no log below the mount point.

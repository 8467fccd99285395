# A late mount put a blank in place of every log

- **Found by** a model tester.
- **Showed.** Daemons started 2 s before their disk was mounted, and renamed its logs to `log.damaged.1`. `cp` from a backup did the same.
- **Cause.** The open file always won against the one at the path.
- **Fix.** The daemon starts again on a better log, within its process. See [the rule](../which-log.md).
- **Test.** `test_daemons_that_start_before_their_disk_go_on_with_its_logs`, `KeptLog.ABlankLogDisplacesNoSoundOne`, `KeptLog.ALostLogGivesWayOnlyToACopyWithAllThatWasConfirmed`.
- **Cost.** While its log is not readable, a daemon checks the file before each write as well as after it.

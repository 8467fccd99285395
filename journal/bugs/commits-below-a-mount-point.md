# Commits below a bare mount point were lost

- **Found by** a model tester.
- **Showed.** After `umount -l` the job went on committing. A reboot brought the older logs back, and a version was used twice.
- **Cause.** The daemon made its folder anew on whatever the path led to. The file that it left kept its name, and stayed readable.
- **Fix.** Nothing is made while a mount that led to the folder is missing. A log that is left behind with a name, as by a rename or a mount on top, gets a last record that makes it unreadable. See [the rule](../which-log.md).
- **Test.** `test_nothing_is_committed_below_a_bare_mount_point`, `test_logs_that_a_mount_has_hidden_do_not_pass_for_current`, `KeptLog.ALogThatIsLeftBehindNoLongerPassesForCurrent`.
- **Cost.** No vote until the file system is back. A job that is started on folders which were renamed under its daemons has no quorum.

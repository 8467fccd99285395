# A log that was restored before its archive was displaced

- **Found by** a model tester.
- **Showed.** Blank daemons set the restored logs aside, and waited for `pset init`.
- **Cause.** Without its archive a compacted log ranks as empty.
- **Fix.** A daemon that has held nothing leaves such a log in place, and says that it waits for the archive.
- **Test.** `test_a_blank_daemon_waits_for_the_archive_of_a_restored_log`.
- **Cost.** If no archive comes, that daemon has no vote until it is restarted, or the log is removed.

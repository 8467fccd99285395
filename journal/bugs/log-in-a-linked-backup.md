# The daemon spoiled a hard-linked backup

- **Found by** a model tester.
- **Showed.** After `cp -al` and the removal of the folders, the backups gave no quorum.
- **Cause.** Any old log that still had a link was marked as out of date.
- **Fix.** A log whose own name was removed is left alone. The daemon says when it marks one.
- **Test.** `test_a_hard_linked_backup_starts_the_job_after_the_log_was_removed`.
- **Cost.** Such a backup can be out of date, as any copy can. NFS renames an open file in place of removing it, so there the backup may still be marked; that was not tried.

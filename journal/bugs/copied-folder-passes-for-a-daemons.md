# A copied folder or a shelf passed for a daemon's directory

- **Found by** a model tester.
- **Showed as** status 1 from `pset wait` on a `cp -r` of an ended job's folder, or on `DIR/earlier/X`. With `PSET_JOB_ID` set, `pset log` and `pset report` refused such a copy of an earlier run.
- **Cause.** Any lock file or end note counted as a sign that a daemon uses the folder.
- **Fix.** `is_shelved` covers all shelves. `is_copied_folder` needs a lock file that names another inode: `is_a_copy` alone also holds
  on a full disk and in an earlier release's folder, where it would pass the last run's end off as this one's.
- **Cost.** On a copied folder `pset wait` answers only after `--patience`, since the next run may start there. If that run's daemon is later still, it gives the copied run's status.
  A copy of a folder with an empty lock file still needs `--id` or `--patience 0`.
- **Tests.** `test_wait_needs_no_id_for_a_copied_folder_or_a_shelf`, `test_a_copied_folder_is_read_whatever_run_the_id_names`.

# A late run in a copied folder got the copied run's status

- **Found by** a review of [a fix](copied-folder-passes-for-a-daemons.md).
- **Showed as** 0 from `pset wait` for a run that had not begun, in a `cp -r` of an ended job's folder. With the new run's `PSET_JOB_ID`, `pset report` gave the old run's verdict there.
- **Cause.** A folder whose lock file names another inode was taken for one that is only read. But a job's folders may be copied, or moved to another file system, to run in.
- **Fix.** That rule is gone: a copy of a whole directory counts as the original does.
- **Why no rule can serve both.** In one run an operator asks about a saved copy. In the other a script asks about the run that it has just started in that copy, and its daemon is late.
  Files, flags and variables are equal for as long as the daemon is late. The first needs the old status, and the second must not get it.
- **Cost.** On such a copy `pset wait` needs `--id` or `--patience 0`, and commands refuse another run's id.
- **Test.** `test_a_run_that_is_late_in_a_copied_folder_does_not_get_the_copied_status`.

# A copied folder or a shelf passed for a daemon's directory

- **Found by** a model tester.
- **Showed as** status 1 from `pset wait` on a `cp -r` of an ended job's folder, or on `DIR/earlier/X`. With `PSET_JOB_ID` set, `pset log` and `pset report` refused such a copy of an earlier run.
- **Cause.** Any lock file or end note counted as a sign that a daemon uses the folder.
- **Fix.** `is_shelved` covers all shelves, in which no run starts.
- **Still open** for a copied folder. Telling it by its lock file's inode [gave a wrong status](late-run-in-a-copied-folder.md), and was undone.
- **Tests.** `test_wait_needs_no_id_for_a_shelf`. `test_wait_needs_no_id_for_a_copied_folder` and `test_a_copied_folder_is_read_whatever_run_the_id_names` are expected to fail.

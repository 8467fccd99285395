# An unreadable note let any job in

- **Found by** a model tester of the operator's tools.
- **Showed.** After a start on a full disk `job` stayed empty. Another job's process took a rank
  there, and its `pset end` ended this job.
- **Cause.** Only a missing note was written again, and callers took one that they could not read
  for consent.
- **Fix.** The daemon writes it whenever it does not read right. Without room it leaves a symbolic
  link with digests of the names, which takes no block. A caller with a name that finds a daemon but
  neither note waits. A check by the daemon itself would not have covered commands that only read
  the log.
  With no daemon and no note, commands go by the name in the log, as a second tester asked
  (`test_a_log_without_its_note_gives_another_job_no_status`).
- **Test.** `test_disk.py::test_a_daemon_that_starts_on_a_full_disk_tells_its_job_from_others`,
  `test_other_runs.py::test_nobody_with_a_name_gets_in_while_the_note_is_gone` and
  `test_folders.py::test_a_note_that_does_not_read_is_written_again`, seen to fail without the fix.
- **Cost.** If only `job` is deleted, named newcomers are kept out for up to 5 s.

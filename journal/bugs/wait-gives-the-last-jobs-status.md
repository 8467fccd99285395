# `pset wait` gave the last job's status for the next one

- **Found by** a model tester of the operator's tools.
- **Showed.** It returned the first job's 0 at once, if the second job began within 1.5 s of the
  end, or if the daemons had been killed in that time.
- **Cause.** It went only by the file `ended`, which was written when the daemon halted, on the
  event loop.
- **Fix.** The disk's thread writes it when the end is applied. The command, and a starting daemon,
  also go by the running daemon and the log.
- **Later.** A log of format 4 is short, so it is searched for an end too (`UnmarkedLog.ShowsItsEndWithoutANoteInFormat4`).
- **Test.** `test_folders.py::test_wait_does_not_take_an_end_that_has_just_come_for_the_next_jobs`,
  seen to fail without the fix.
- **Cost.** A `pset wait` or `pset launch` that starts just after the end now also waits 5 s.

# A daemon whose job had ended put its removed folder back

- **Found by** a model tester, by reading.
- **Showed.** Daemons stay up to 15 s after the end if a node is missing. A script that removed the
  folders to run again got the old logs back, and its new daemons exited.
- **Cause.** The upkeep of the folder went on after the end.
- **Fix.** It stops once the end has been noted there.
- **A race was left.** A note that was written beside a slow chore did not count, so the test failed once in a loaded run.
  It counts now, and no claim of the folder is under way while it is written.
- **Test.** `test_other_runs.py::test_a_folder_that_is_removed_after_the_end_stays_removed`, seen to
  fail without the fix.
- **Cost.** A cleaner that strikes in those seconds takes that node's copy of the history.

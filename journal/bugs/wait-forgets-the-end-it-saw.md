# `pset wait` forgot the end for whose successor it had waited

- **Found by** a model tester who tried to break the fixes.
- **Showed.** It began just after the end, on a full disk or in a folder that was then removed, and
  failed with no status.
- **Cause.** The fix that made it wait there dropped the end that it had seen, and nothing was left
  to ask.
- **Fix.** It gives that end if no other daemon has come. So does `pset launch`. The same tester
  showed that a refused `psetd` ended a wait that had long been watching a local cluster; it now
  looks for that mark only in its first 5 s, which has no test but the tester's case.
- **Test.** `test_folders.py::test_wait_keeps_the_end_that_it_has_seen_if_the_folder_is_removed`,
  seen to fail without the fix.
- **Cost.** None.

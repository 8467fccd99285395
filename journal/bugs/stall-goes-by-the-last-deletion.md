# `pset wait --stall` went by the last deletion alone (partly open)

- **Found by** a model tester of [the fix for deleted sets](deleted-sets-crash-passes-for-a-finish.md). Where nobody had left, it was a regression of that fix.
- **Showed as** "every member has left" and status 1, for a job whose ranks had crashed.
- **Cause.** Each deletion replaces the mark of the one before, so an undamaged set's clears a damaged one's.
- **Fix.** Whatever the mark says, a job has finished only if some process has left.
- **Test.** `NorIfAllHaveCrashedAndAnUndamagedSetIsDeletedLast`.
- **Open** if some have left: `test_nor_does_an_undamaged_set_that_is_deleted_after_it` is expected to fail. To keep the mark would requeue a job that deleted its damaged set and finished on another.
  Telling the two apart needs more state in the snapshot. So does not counting the crash of a process that had been taken out of its set.

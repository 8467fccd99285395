# An older checkpoint in memory was offered beside a newer one on disk

- **Found by.** It was known; a model tester showed it.
- **Showed.** `PSET_KEPT=1` beside `PSET_CHECKPOINT=5`.
- **Cause.** pset left the comparison to the program.
- **Fix.** The commit says where the log stood at rank 0's seal. A later commit on disk with a greater number takes its place. The number alone would
  not do: a program may have fallen back from a bad checkpoint on disk. Nor would the order of the commits, since the one in memory comes in the
  background.
- **Cost.** Rank 0's seal asks the daemon for its status, and waits 0.1 s at most.
- **Test.** `test_a_checkpoint_is_withheld_only_if_the_disks_is_later_and_greater`.

# A planned move acted on a commit on disk that was behind the memory

- **Found by** a model tester.
- **How it showed.** Memory had step 140. A writer in the background committed 100, and a shrinking `pset publish --after-checkpoint` sent the world back to that.
- **Cause.** Any new commit on disk counted.
- **Fix.** It must be no lower than the checkpoint in memory.
- **Cost.** If the disk always lags, such a move times out, and changes nothing. At first it then said that no checkpoint had come, as another model tester found. It now says that the disk is behind.
- **Test.** `test_a_planned_move_does_not_act_on_a_disk_that_is_behind_the_memory`.

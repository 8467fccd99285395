# `pset status` showed a checkpoint that had been given up

- **Found by** a model tester.
- **Showed as** `checkpoint 5`, after that one was lost from memory and the ranks had started from 3 on disk. The metric had its time too.
- **Cause.** The directory kept the last commit, whatever became of it.
- **Fix.** The loss of a checkpoint in memory puts the last one on disk in its place.
- **Cost.** None.
- **Test.** `test_when_both_copies_go_all_ranks_fall_back_to_disk_and_the_log_says_why`.

# A planned drain acted on an old checkpoint in memory

- **Found by** a model tester.
- **How it showed.** Memory had step 20, and the model was at 500. A writer committed 10 on disk, and a waiting drain of one node sent the world back to 20.
- **Cause.** A new commit of either kind was taken for one in memory.
- **Fix.** The checkpoint in memory must itself be new.
- **Test.** `test_a_planned_drain_takes_no_commit_on_disk_for_one_in_memory`.

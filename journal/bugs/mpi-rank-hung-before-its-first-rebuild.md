# A rank that hung before its first rebuild escaped `--progress-limit`

- **Found by** a model tester, as a user. A spare hung after `pset_attach`, got a lost node's place, and the job stood. So it did for a rank of the layout.
- **Cause.** The watchdog begins with a world that has met, and judged only ranks that had been given communicators.
- **Fix.** `Latecomers` times each rank that has a place and is neither in a rebuild nor at work, while the set has no world. Also, ranks that stayed away after a restart were never counted as crashes, so new ones could hang without end. Now only each node's first are excused.
- **Regression.** At first `--progress-file` did not count there, and a model tester's healthy job ended with 124. Now each node with such a rank looks at the file, a few times in a limit: `test_a_progress_file_excuses_a_long_way_to_the_first_rebuild`. Other nodes' calls and output still don't count, since the log takes reports only for a world.
- **Cost.** The limit must exceed the time from `pset_attach` to the first rebuild, as the manual always asked.
- **Test.** `test_a_rank_that_hangs_before_its_first_rebuild_is_replaced`, `test_a_spare_that_hangs_is_replaced_once_it_is_needed`, `test_a_job_whose_new_ranks_always_hang_ends_with_124`.

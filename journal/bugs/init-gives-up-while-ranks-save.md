# The next job's pset init gave up while the last one's ranks saved

- **Found by** a model tester.
- **Showed as** a failure after 5 s in the same folders.
- **Cause.** It went by the note of the end, which comes only with the final status.
- **Fix.** It reads the ended daemon's sign, as the next daemon does.
- **Cost.** None. `--wait` still limits it.
- **Test.** `test_the_next_jobs_init_waits_for_the_folder_while_the_last_ones_ranks_save`.

# A killed launcher's rank found no kept files (open)

- **Found by** a model tester's check of a record, once in 72 starts.
- **Showed as** a rank with `$PSET_KEPT` set and no file in `$PSET_KEEP/last`. Its launcher was killed as it started, and it never left `MPI_Init`. The next world had the checkpoint.
- **Cause.** `$PSET_KEEP` leads through the launcher's `/proc/PID/fd`, which guards against planted folders. That path goes with the launcher, and the warden kills the ranks only afterwards.
- **No fix was tried.** The warden's descriptor would outlast its ranks.
- **Test.** `test_a_rank_has_its_files_until_it_dies_with_its_launcher`, expected to fail.

# pset checkpoint failed with the MPI library

- **Found by** a model tester.
- **Showed.** It exited with 2, and `$PSET_STAMP` was empty, so old and new writers had the same draft's name.
- **Cause.** A rank in place outlives versions, so the launcher gave it no variables about one.
- **Fix.** Each rebuild sets them in the program. A child keeps those of the version that started it, so it can't commit old work into a later one.
- **Test.** `test_pset_checkpoint_commits_for_the_version_of_the_last_rebuild`.
- **Cost.** None.

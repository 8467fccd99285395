# A healthy rank crashed in `PMIx_Group_destruct`

- **Found by** the trials of deaths in creations: 3 times in about 3,000.
- **Cause.** Probably a walk of PMIx's list of groups without a lock; [not proved](../mpi-rebuild.md#the-last-hangs).
- **Fix.** The library's groups are never destructed, so that function is not called.
- **Test.** `test_a_creation_leaves_mpirun_no_value_and_destructs_no_group` pins that. The crash is too rare for a test
  of its own.
- **Cost.** `mpirun` and the ranks keep a list of members for each creation.

# A rank could not use a local cluster of its own

- **Found by** a model tester.
- **Showed.** `pset ls --dir X` in a launched rank said that X had another job than `PSET_JOB_ID` names.
- **Cause.** The inherited id held for every folder.
- **Fix.** It does not hold for a local cluster that `$PSET_DIR` lies outside of.
- **Test.** `test_a_rank_can_use_a_local_cluster_of_its_own`.
- **Cost.** None.

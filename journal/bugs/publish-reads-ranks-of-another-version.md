# `pset publish` read ranks of a version that was not meant

- **Found by** a model tester.
- **How it showed.** A repeat of `delete x@2` or `remove a@1 a/3` gave 2, where the manual promises a conflict. `delete x create x 3,4 create y x/0` gave y the old x's rank.
- **Cause.** The command read names and ranks in the latest view before any version was compared.
- **Fix.** Old versions conflict first, by the rule that the coordinator uses. Ranks of a set that the change creates are refused.
- **Cost.** None.
- **Test.** `test_a_change_that_is_repeated_with_its_versions_conflicts` and `test_the_ranks_of_a_set_that_is_made_anew_are_not_the_old_ones`, seen to fail.

# Ranks got another role's files, and a deleted set cost the checkpoint

- **Found by.** Model testers; two of the three were known.
- **Showed.** Ranks that changed places in a set, or moved between sets made while the world ran, got each other's files. Deleting a side set
  discarded the checkpoint.
- **Cause.** Roles were sums over each set's ranks, which lose the order. They were taken only at a world's start, and each had to go on existing.
- **Fix.** Each rank's files carry its place in every set, at its start and at its seal. The rank that gets them compares the sets that existed both
  then and now.
- **Cost.** 8 bytes for each set with each copy. A change of a late set now gives the checkpoint up. So does any change of a side set's ranks: a
  program that writes by that set and one that ignores it look alike to pset, and need different answers.
- **Test.** `test_ranks_that_change_places_in_a_set_do_not_get_each_others_files`,
  `test_a_set_that_is_made_while_the_world_runs_counts_as_of_the_seal`, `test_the_deletion_of_a_side_set_costs_no_checkpoint`.

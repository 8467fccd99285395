# A rank got another component's checkpoint from memory

- **Trigger.** `pset publish remove ocean ocean/3 add atmosphere spare`. The world's size stayed 6, and rank 3, now of the atmosphere, found the ocean's files in `last`.
- **Cause.** Only the size was compared.
- **Fix.** For each set and each program, a world sums a digest of its ranks, which is the same however they are spread over nodes. The checkpoint is restored only if every sum
  of the world before still holds. A new set changes none. A node keeps only the sums for the ranks whose files it holds, so inventories don't grow with the job.
- **A first fix** had one sum, over the layout's sets. A rank that moved between two published sets still got its old files (`test_no_rank_gets_files_once_a_component_that_the_layout_lacks…`).
- **Cost.** A program that changes or deletes a set which its world began with goes back to its checkpoint on disk at the next fault. pset can't tell that set from a component.
- **Not compared** is a set that was made while the last world ran. It was in no rank's `PSET_SETS`, so only a program that follows the directory itself can have written by it.
- **Also.** A hard link in `next` was sealed, though a write by its other name changes it before its checksum is taken. It is refused now.
- **Tests.** `test_no_rank_gets_files_once_a_rank_has_become_another_components`, and a case of `test_a_refused_seal_says_why_and_leaves_the_last_checkpoint_whole`.

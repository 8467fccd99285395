# A killed flush filled the quota for good

- **Found by** a model tester.
- **How it showed.** The quota held 4.25 checkpoints, and `--flush-keep` was 3. After a kill in mid-flush, a node's loss or a `pset pack`, no flush had room, and every
  later job got 74.
- **Cause.** Only a flush that had succeeded pruned the folder. A pack lengthened the list without a limit, and a trial's suspect was kept on top of the limit.
- **Fix.** Every writer first removes the folders of failed flushes, and the files of lapsed claims for its ranks. A resume cuts the list to `--flush-keep`, and a
  suspect counts. A pruning also removes drafts that are ten minutes old. [The decision](../pruning-before-a-write.md) says why that is safe.
- **Also.** A commit that an outage cuts at its index is repeated, since nobody may remove its files. `tests/cases/public/unconfirmed-index-fills-the-quota` shows that.
- **Cost.** Two listings for each writer, and one small index for each failed flush. A job with a lower `--flush-keep` drops old checkpoints from the list at its start,
  and not at its first flush.
- **Test.** `tests/cases/public/killed-flush-fills-the-quota-for-good`, also with `node` and `pack`; the `Leftovers` tests of `test_flush`;
  `test_a_resume_cuts_the_list_to_flush_keep` and `test_old_drafts_are_pruned`.

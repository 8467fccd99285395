# A world of one node committed with one copy

- **Found by** a review, and shown by a model tester.
- **Showed as** a start from nothing after one lost node, although the wait for memory had succeeded. The spares' memory had been full for one checkpoint.
- **Cause.** `SpareBuddy::copy` gave success after two failed spares. The commit then freed the predecessor, which had two copies, and a copy was made again only in a new epoch.
- **Fix.** Such a checkpoint is dropped, unless the job has no other launcher. With `--flush` it is committed and flushed at once. The owner tries for a second copy for as long as the checkpoint is the last. See [the design](../second-copies.md).
- **Cost.** Without `--flush`, a world of one node commits nothing while all other launchers are full or out of its reach.
- **Tests.** `tests/cases/known/one-node-world-commits-with-one-copy`, `OneNode.ALostCopyIsMadeAgainHoweverOftenThatFails`.

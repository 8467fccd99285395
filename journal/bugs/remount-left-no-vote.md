# A disk that was mounted again never got its vote back

- **Found by** a model tester.
- **Showed.** After a FUSE server died and was mounted again, nothing committed until all daemons were restarted.
- **Cause.** The daemon kept trying to copy from its dead descriptors.
- **Fix.** It opens the same log by its path, and keeps its incarnation. See [the rule](../which-log.md).
- **Test.** `DeadMount.TheSameLogIsOpenedAgainWithoutTheWriteThatFailed`.
- **Cost.** None.

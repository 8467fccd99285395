# One node's stale lookup deleted the newest checkpoint

- **Found by** a model tester.
- **How it showed.** One NFS client had cached that a manifest was missing. All ranks went to the checkpoint before, and the next flush deleted the sound one.
- **Cause.** The first `ENOENT` counted as damage, and the log took one node's word for it.
- **Fix.** A file is missing only if fresh listings lack it too. A second node must then find the same damage in the same files. [The
  decision](../second-look-at-damage.md) has the options.
- **Cost.** A damaged checkpoint is passed over one read later. A world of one node moves to a spare for that second look, if there is one.
- **Test.** `tests/cases/public/stale-lookup-deletes-the-newest-checkpoint`, also with `fuse`, and the `SecondLook` tests of `test_flush`.

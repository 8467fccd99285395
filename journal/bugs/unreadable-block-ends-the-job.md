# An unreadable block ended every job of a chain

- **Found by** a model tester.
- **How it showed.** btrfs answered `EIO` for one changed byte. pset swapped three sound nodes and ended the job with 1, beside two sound checkpoints. By reading, 3 s of
  errors from a server's failover ended a starting job too.
- **Cause.** Every error other than a wrong checksum or a missing file was blamed on the node.
- **Fix.** If a second node gets errors from the same files for 30 s while it can read the index, the world goes to the checkpoint before. The unreadable one stays in
  the list until it ages out. At a job's start, a server's errors are waited out for `--flush-limit`.
- **Cost.** Such a resume takes 30 s longer. An outage of over 30 s that strikes only the newest checkpoint's files costs the work since the one before, where 0.7.0
  ended the job.
- **Test.** `tests/cases/public/unreadable-block-ends-the-job`, also with `preload`, and the `SecondLook` tests of `test_flush`.

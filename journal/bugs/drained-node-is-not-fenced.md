# A node that lost its ranks without a verdict was not fenced

- **Found by** a review, and shown by a model tester.
- **Showed as** an old rank's write that landed over the next world's, although the launchers had `--fence-command`. The node had been drained while it was silent or while a write hung, or its launcher was frozen.
- **Cause.** The command ran only after three kinds of departure, and not whenever a node lost ranks. A launcher that left also reported its ranks gone if they had outlived SIGKILL.
- **Fix.** New ranks wait until each such node has reported its ranks gone or has been fenced. See [the design](../fence-until-surrender.md).
- **Cost.** With the flag, a node whose launcher is killed or frozen is now fenced, after 10 s. The log gains three fields.
- **Tests.** `tests/cases/known/drain-of-a-silent-node-skips-the-fence`, `tests/cases/known/hung-write-of-a-drained-node-is-not-fenced`, `test_fence_command.py`, `Unfenced.*`.

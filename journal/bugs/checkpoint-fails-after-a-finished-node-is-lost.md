# `pset checkpoint` failed after a finished node was lost

- **Found by** a review, and shown by a model tester.
- **Showed.** The last rank's commit was refused, so its script failed and the whole program ran again.
- **Cause.** A commit had to name the set's current version, which the attempt had outlived.
- **Fix.** The planner also accepts it from the attempt that is still running.
- **Cost.** None. Checkpoints in memory need every node's seal, and still end with such a loss.
- **Test.** `tests/cases/known/checkpoint-fails-after-a-finished-node-is-lost`.

# A restart did not mend a damaged second copy

- **Found by** a review, and shown by a model tester.
- **Showed as** a start from nothing, after a changed byte on the buddy, a restart, and the loss of the rank's own node.
- **Cause.** To keep restarts quick, a buddy compared only the size of its guests' files.
- **Fix.** A second after the ranks' start, the owner has the holder read each part, and sends again what is damaged.
- **Cost.** After each restart, one core of each node reads its guests' files once. The ranks don't wait for that.
- **Tests.** `tests/cases/known/restart-does-not-mend-a-buddys-copy`.

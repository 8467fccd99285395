# Leavers' copies were refused although they fitted

- **Found by** a review, and shown by a model tester.
- **Showed as** a start from nothing after seven of eight launchers had been restarted in turn.
- **Cause.** Deposits had a quota of their own, of four shares or a quarter of the free memory.
- **Fix.** The quota is gone. Every copy is taken if it leaves room for the node's own ranks.
- **Cost.** An idle launcher may fill its `/dev/shm` with such copies.
- **Tests.** `tests/cases/known/leavers-copies-are-refused-though-they-fit`.

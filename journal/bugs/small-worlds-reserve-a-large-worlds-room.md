# Small worlds reserved room by the size of a large one's files

- **Found by** a model tester, once the ranks' room was also set against `/dev/shm`.
- **Showed as** a model whose checkpoints were all dropped beside three small tools, with most of the memory free.
- **Cause.** For ranks that have sealed nothing, the guess at their size was the copy that came in, even if it was another world's.
- **Fix.** The guess is at most that world's own limit.
- **Cost.** None.
- **Tests.** `tests/cases/keep/small-worlds-reserve-a-large-worlds-room`.

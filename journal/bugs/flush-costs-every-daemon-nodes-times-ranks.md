# A flush cost every daemon the nodes times the ranks

- **Found by** a model tester.
- **Showed.** The claims of 2,500 nodes of 16 took 4.1 to 4.6 s to apply, on the event loop.
- **Cause.** Each claim was checked against a set that was built anew, rank by rank.
- **Fix.** The state keeps the taken ranks, and adds, removes and tests whole runs. A launcher is
  told only of the claims that may write.
- **Test.** `tests/cases/scale/flush-costs-every-daemon-nodes-times-ranks`.
  `FlushStateTest.AFlushOfTheLargestJobIsWrittenInAnyOrder` checks and applies a whole flush of that
  size in 12 ms.
- **Cost.** None.

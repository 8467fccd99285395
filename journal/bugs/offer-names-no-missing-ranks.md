# A rebuild with a standing offer never named the missing ranks

- **Found by** a model tester of the clients' record.
- **Cause.** The desk passed on only the stuck meetings for which it held an arrival, and an offer makes none.
- **Fix.** It counts offers too.
- **Test.** `AnOffer.ARebuildThatTimesOutNamesTheMissingRanks` in `tests/unit/sim`. No cost.

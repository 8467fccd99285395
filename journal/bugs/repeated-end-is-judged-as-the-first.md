# A repeated `pset_end` was judged by what its first try had seen

- **Found by** a model tester of the core.
- **Showed as** 74, though all had rebuilt between the two calls.
- **Cause.** Only the first attempt set the epoch.
- **Fix.** Each call does.
- **Cost.** None.
- **Test.** `Sequel.ARepeatedEndTellsWhatItsCallerHasSeenSince`.

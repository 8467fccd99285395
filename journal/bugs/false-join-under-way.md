# `pset status` said "a join is under way" when there was none

- **Found by** a model tester.
- **Showed as** that advice after a cut just after `pset recover`.
- **Cause.** It guessed a join from two counts that added up to more than the roster, and they were of different moments.
- **Fix.** The daemon says whether its log has a seat that is not committed.
- **Cost.** None.
- **Test.** `Shortfall.NamesAJoinThatHoldsUpTheJob`.

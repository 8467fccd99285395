# A truncated log passed for whole in its own folder

- **Found by** a model tester.
- **Showed as** `pset log` and `pset diff` giving 0 for half of a history.
- **Cause.** Only copies were checked for a cut.
- **Fix.** A note of the end beside a log without one is a gap, and gives 1.
- **Cost.** None.
- **Test.** `test_a_log_that_is_cut_short_in_its_own_folder_does_not_pass_for_whole`.

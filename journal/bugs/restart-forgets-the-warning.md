# A restart forgot the warning

- **Found by** a model tester.
- **Showed as** a world that lost a node just after the warning, restarted, and ran into its time limit.
- **Cause.** A launcher forgot a warning once any rank had had it, and a spare forgot those of attempts that ran elsewhere. `pset signal` had the same mistake.
- **Fix.** The log keeps a warning until the second commit after it, or for an hour, and each new attempt inherits it. [The signs of an end](../signs-of-an-end.md) says why one commit is not enough.
- **Cost.** A program that uses these signals for something else may get one again after a restart. A warning to one launcher then reaches all ranks. Each launcher sends one request for each warning and world.
- **Test.** `tests/cases/user/restart-forgets-the-warning`, `Warning.*`, and `test_a_signal_stands_through_restarts_until_the_second_commit`.
- **Then** seed 3072 of `tests/mpi/flush-chains` lost a world's only node just before the warning, which so reached only spares. A spare now logs a warning too.
  The test is `test_a_warning_that_only_spares_get_reaches_the_world_that_they_take_over`.

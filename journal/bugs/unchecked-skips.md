# Three checkers took any skip of versions

- **Found by** a model tester.
- **Showed.** By reading: a skip with no cause passed the independent check, the drill and the simulator.
- **Cause.** They learned of skips, but not of when one is allowed.
- **Fix.** Each wants a cause: `pset recover` or a torn log, or in the drill a restart without a majority.
- **Test.** `a_skip_without_a_cause`, `Checker.RejectsASkipUnlessDaemonsRestartedWithoutAMajority`.
- **Cost.** One cause excuses all later skips of a run, and in the drill all of them.

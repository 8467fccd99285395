# `pset release` right after a heal evicted live nodes

- **Found by** a model tester of the operator's tools.
- **Showed as** evictions 2 ms after the release, before the healed links had opened again.
- **Cause.** A hold only withheld the verdict. The silence went on counting.
- **Fix.** Silences count afresh from a release.
- **Test.** `Hold.SilenceCountsAfresh…` in `tests/unit/sim`, seen to fail without the fix.
- **Again,** found by a model tester's reading: a coordinator that died within a beat of the release handed the old counts to its successor. Beats now carry none during a hold.
  `Hold.SoItDoesIfTheCoordinatorDies…` was seen to fail without that.
- **Cost.** A node that died during a hold goes one timeout after the release, not at once.

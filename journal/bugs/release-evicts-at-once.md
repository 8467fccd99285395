# `pset release` right after a heal evicted live nodes

- **Found by** a model tester of the operator's tools.
- **Showed as** evictions 2 ms after the release, before the healed links had opened again.
- **Cause.** A hold only withheld the verdict. The silence went on counting.
- **Fix.** Silences count afresh from a release.
- **Test.** `Hold.SilenceCountsAfresh…` in `tests/unit/sim`, seen to fail without the fix.
- **Cost.** A node that died during a hold goes one timeout after the release, not at once.

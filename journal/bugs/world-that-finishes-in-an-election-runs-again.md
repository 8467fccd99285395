# A world that finished in an election ran again

- **Found by** a model tester.
- **Showed.** The coordinator's node was lost after its ranks had finished, and the last rank exited before the verdict. The world ran again, or hung without a spare.
- **Cause.** Only a launcher that knew of the loss stayed away from the next meeting, and only such a one ended the world.
- **Fix.** The planner [holds that meeting back, and ends the world itself](../planner-ends-worlds.md).
- **Cost.** None.
- **Test.** `tests/cases/worlds/world-that-finishes-in-an-election-runs-again`, and `AFinishingWorld.*` in `tests/unit/planning`.

# The end of a world in a union gave no grace

- **Found by** a model tester.
- **Showed.** `pset end --world` killed the ranks at once if a union followed the world's set.
- **Cause.** Such a set is emptied and not deleted, which launchers took for an eviction.
- **Fix.** The planner [ends every world whose set is emptied](../planner-ends-worlds.md), so an empty set means an end too.
- **Cost.** None.
- **Test.** `tests/cases/worlds/end-of-a-world-in-a-union-gives-no-grace`.

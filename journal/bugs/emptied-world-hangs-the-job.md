# An emptied world hung the job

- **Found by** a model tester.
- **Showed.** A member whose set shrinks lost its only node, and neither ran again nor ended.
- **Cause.** Only launchers could end a world, and it had none.
- **Fix.** The planner ends it with 75, in the entry that empties its set.
- **Cost.** An operator can no longer refill such a set.
- **Test.** `tests/cases/worlds/emptied-world-hangs-the-job`, and `EmptiedWorlds.*` in `tests/unit/planning`.

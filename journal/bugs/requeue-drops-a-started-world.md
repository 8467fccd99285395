# A requeue dropped a started world

- **Found by** a model tester.
- **Showed.** A world from `pset start` was cut off by the time limit. The next run never ran it, and ended with 0.
- **Cause.** `--after` carried only the finished worlds, and looked for work only among the layout's.
- **Fix.** The run [inherits every world](../inherited-worlds.md), and declares the unfinished started ones on free ranks.
- **Cost.** A started world that has failed runs again too, as the layout's always did.
- **Test.** `tests/cases/worlds/requeue-drops-a-started-world`, and `Inheritance.*` in `tests/unit/planning`.

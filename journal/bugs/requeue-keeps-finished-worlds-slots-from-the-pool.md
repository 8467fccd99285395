# A requeue kept finished worlds' slots from the pool

- **Found by** a model tester.
- **Showed.** With a set that spans the worlds, a lost node stopped the second run beside idle slots.
- **Cause.** A finished world's ranks stayed in every set that was not its own.
- **Fix.** `remaining_layout` takes them out of all sets, as a world's end does.
- **Cost.** None.
- **Test.** `tests/cases/worlds/requeue-keeps-finished-worlds-slots-from-the-pool`.

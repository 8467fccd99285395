# A late program that named no family lost its ranks

- **Found by** a model tester.
- **Showed as** the ocean's spares running in the atmosphere's ranks after `startup_limit`.
- **Cause.** Programs that name no family are one family, so any spare would do.
- **Fix.** A set of which nobody came in time takes only the processes with its own rank numbers, unless the layout gives it a `family`. The one named family that holds no rank is taken for the late program too, whatever its launch. The log marks those latecomers, since a spare without a rank has the label 0 too.
- **Cost.** In a job of one program, a set whose nodes all fail before it starts stays vacant without `family = ""`.
- **Tests.** `LateProgram.GetsEachOfItsRanksItselfIfNoFamilyIsNamed`.

# A late program lost its ranks to another program's spares

- **Cause.** A set of which no rank came was guessed to be of its union's family. Nothing tells a late program from a part of the
  early one whose nodes have failed.
- **Fix.** The layout can say, with `family`. Without it such a set stays vacant rather than go to a named family that holds other
  ranks: a vacancy shows in `pset status`, and the wrong program in a rank does not. Programs that name no family are one family.
- **Test.** `LateProgram.LosesNoRankToAnotherProgramsSpares`, `LayoutsFamily.*`.

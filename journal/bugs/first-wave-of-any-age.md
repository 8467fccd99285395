# `pset_check` said `UNCHANGED` long into a cut

**Cause.** Each origin dated its waves by its own clock, so a new coordinator's first wave passed for fresh however long a relay had held it.

**Fix.** Each origin takes over the clock of the last wave that it has heard. A wave can then seem older than it is, but not younger.

**Test.** `OldBeats.ANewCoordinatorsWavesThatARelayHasHeldKeepNobodyInTouch`.

# Two retirements counted on one spare

- **Found by:** The journal had it as a race with a death; a model tester of the operator's tools showed it with two commands at once.
- **Showed:** Both exited with 0 without `--force`, and a rank was vacant.
- **Cause:** Only the asked daemon rehearsed the repair, and the repair came a round after the roster changed.
- **Fix:** The coordinator rehearses it too, and puts the repair in the entry that retires the seat.
- **Test:** `RosterUpkeep.OfTwoRetirementsThatCountOnOneSpareNodeOnlyTheFirstGoes`. It needs the new interface, so only the tester's script was seen to fail.
- **Cost:** The loser of such a race is told after 1.8 s that the outcome is unknown; its repeat is refused with the reason.

# The verdict on an unmended loss looked at the wrong sets

- **Found by** a model tester of the core.
- **Showed as** 74 though all had met on the union, for the first time; 74 when a member left one set as another, which never meets, lost one; and 0 when two neighbouring spares took ranks.
- **Cause.** A repair put at stake every set of its epoch that had met, and only those could mend it. Of a run of spares, only the first was looked for.
- **Fix.** Only sets that held a lost process are at stake. Any set that the repair changed can mend them, and so can any that has all their members.
- **Cost.** Each daemon lists the members of the repaired sets that have met.
- **Test.** `EndAfterALoss.IsMendedByAnOverlappingSetsFirstMeeting`, `BlamesNoSetThatAMemberLeftInTheSameEpoch`, `DoesNotTakeTheSecondOfTwoSparesForAShrink`.
- **Two more,** by the same tester, both a false 0. One component's meeting mended another's loss of the same epoch, so losses are now grouped by the sets that held them.
  A lookup of any newer set passed for having seen a shrink. `IsNotMendedByTheMeetingOfAnotherComponentOfTheSameRepair` and `Sequel.AnEndTakesNoLookupOfAnotherSetForTheNewView` failed before.

# A union without its parent was taken into the state

- **Found by** a review.
- **Showed as** a coordinator that stopped, given a forged entry or snapshot. No command can make one.
- **Cause.** Only a new planner checked, after the state was in use and on disk.
- **Fix.** Entries and snapshots are checked as they are read.
- **Cost.** A look at each parent when a set is deleted or a union is logged whole.
- **Test.** `View.AUnionWithoutItsParentIsRefusedInAnEntryAndInASnapshot`.

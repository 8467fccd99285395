# A new member's stake came after its epoch

- **Found by** a review.
- **Showed as** a final status of 0 before the new member's supervisor had reported.
- **Cause.** Its daemon asked for the stake as it applied the epoch, and the end could come first. An older report could also take the stake away again.
- **Fix.** The epoch itself gives a stake to each enlisted spare's node that has had supervisors. A report from before the last enlistment gives up no stake of a node with members. The daemon also holds it for a process that was out and has rejoined.
- **Cost.** A bitmap in such repairs, in place of a request from each of those nodes.
- **Test.** `EndAfterARepair.WaitsForTheNewMembersSupervisor`.

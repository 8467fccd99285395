# A failed retirement blocked others, and landed with them

- **Found by:** A model tester of the operator's tools.
- **Showed:** `pset retire 1,2` would have left no majority and failed. `pset retire 4` then failed for as long as it was repeated, and a later command retired 1 and 2 as well.
- **Cause:** All waiting retirements had one deadline, which each request renewed, and were granted all or none.
- **Fix:** Each command is judged alone and has its own deadline. One that would leave no majority is refused with that reason.
- **Test:** `RosterUpkeep.ARetirementThatWouldLeaveNoMajority...`, and `test_a_retirement_that_would_leave_no_majority_is_refused`.
- **Cost:** The request changed on the wire.

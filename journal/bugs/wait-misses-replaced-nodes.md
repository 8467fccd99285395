# `pset wait` did not learn of nodes that replaced others

- **Found by:** A model tester of the operator's tools.
- **Showed:** When its own daemon died it said that no daemon answers, though the job had a quorum.
- **Cause:** It renewed its peers only when the roster's size had changed between two looks.
- **Fix:** It also compares the number of seats ever given out.
- **Test:** `test_wait_follows_a_roster_whose_size_stays_the_same`.
- **Cost:** None.

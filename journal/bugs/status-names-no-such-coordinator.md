# Status named node 1048575 as the coordinator

- **Found by:** A model tester of the operator's tools.
- **Showed:** Just after the coordinator was retired.
- **Cause:** Its last wave has no seat to sign with.
- **Fix:** Status names none then.
- **Test:** `test_status_names_no_coordinator_that_has_no_seat`.
- **Cost:** None.

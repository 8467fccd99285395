# The report called a job whole from a damaged log

- **Found by:** A model tester of the operator's tools.
- **Showed:** Exit 0 and `"whole": true`, for a job that ended with a vacancy after the damage.
- **Cause:** The damage went only to standard error.
- **Fix:** The page and the JSON give no verdict then, and the status is 1. A second tester showed that I had missed a daemon without a quorum.
- **Test:** `test_a_damaged_copy_gets_no_verdict`, `test_a_node_without_a_quorum_gets_no_verdict`.
- **Cost:** None.

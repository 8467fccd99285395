# A drain during start-up left a rank vacant

- **Found by:** A model tester of the operator's tools.
- **Showed:** It exited with 0, and the set was formed with a vacancy.
- **Cause:** The rehearsal saw only the sets that exist.
- **Fix:** It also makes the sets that wait, and compares the vacancies with those that there would be anyway. So it now also guards a spare that such a set will need.
- **Test:** `Drain.CountsTheSetsThatStillWaitForARank`.
- **Cost:** A second rehearsal when the first finds a vacancy.

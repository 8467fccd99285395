# Status blamed the launch for a spare of another family

- **Found by:** A model tester who played a newcomer.
- **Showed:** The manual's advice for that line was to start a new job, where one more launcher would have done.
- **Cause:** Both mismatches had one reason.
- **Fix:** Each has its own.
- **Test:** `Families.AForeignSpareTakesNoRank`.
- **Cost:** None.

# Status said that a rank takes no spare, when it would

- **Found by:** A model tester who played a newcomer.
- **Showed:** After five crashes on one node, a spare on any other was taken at once.
- **Cause:** A bar on some nodes was worded like one on all.
- **Fix:** Each has its own words.
- **Test:** `Reserves.SayThatARankWhichKeepsCrashingOnOneNodeTakesASpareOnAnother`.
- **Cost:** None.

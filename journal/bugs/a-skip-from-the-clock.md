# A skip of versions could repeat a lost one

**Cause:** the row followed from the coordinator's clock and seat. A clock that was set back by the right time gave the same row, and no formula of a clock can avoid that.

**Fix:** the row is a hash of the coordinator's random incarnation and its term. It costs the order between a skip and one that was lost, so the test of a second recovery now asks for another row, and not for a higher one.

**Test:** `VersionSkip.AClockThatIsSetBackRepeatsNoSkip`.

# The report counted only the meetings that compaction had kept

- **Found by:** A model tester who played a newcomer.
- **Showed:** 20,000 meetings read as 4,034.
- **Cause:** It counted events.
- **Fix:** It sums the names' own counts.
- **Test:** `test_meetings_that_compaction_has_dropped_are_counted`.
- **Cost:** None.

# A set that was never formed, or was formed empty, counted as whole

- **Found by:** A model tester who played a newcomer.
- **Showed:** Status, the metrics and the report saw nothing wrong.
- **Cause:** Each tool had its own test, and none knew of the layout's waiting sets.
- **Fix:** They share `directory/wholeness.hpp`. The entry that empties a set says so, and whether a member was lost.
- **Test:** `test_a_set_that_is_not_formed_or_is_formed_empty_is_not_whole`, `Wholeness.*`.
- **Cost:** A new field in entries and snapshots.

# `pset log` left out ranks that a publish gave to a member

- **Found by:** A model tester of the operator's tools.
- **Showed:** After `pset publish replace` with a process that is no spare, `moves` was empty.
- **Cause:** Moves were read from departures and enlisted spares alone.
- **Fix:** A publish's are read from the two lists. My first try looked only at what the splices insert, and a second tester showed that this misses half of a swap.
- **Test:** `test_the_log_tells_where_a_publish_moved_a_rank`.
- **Cost:** Not measured.

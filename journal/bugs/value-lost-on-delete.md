# A deleted set lost its committed value

- **Found by:** Model testers of the core, of the client library and of a record of requests.
- **Showed:** After `pset_commit` of 700, a deletion and a new set of that name, the meeting gave `PSET_NO_VALUE`.
- **Cause:** `Directory::apply_values` erased the values, and a unit test pinned that against the manual.
- **Fix:** A deletion carries `Change::values_stay`. Older entries lack it and still erase, so a replay agrees with an old snapshot.
- **Test:** `KeptValue.StaysWithTheNameWhenItsSetIsDeleted`, which replaces `GoesWithItsSet`; `GoesWithASetThatAnEarlierReleaseDeleted` guards the old meaning.
- **Cost:** A new field in entries. A program that reuses a name for unrelated work now gets the old value if no member brings one.

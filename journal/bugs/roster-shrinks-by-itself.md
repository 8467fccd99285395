# The roster shrank by itself

- **Found by:** Model testers of the core and of the operator's tools.
- **Showed:** Two nodes were retired and then two joined. The job later retired two more, with no joiner.
- **Cause:** The count of joiners less leavers stopped at 0.
- **Fix:** It goes below 0 for entries with `on_credit`. Older entries keep their meaning.
- **Test:** `RosterUpkeep.ARetirementUsesUpALaterJoin`.
- **Cost:** A new field in entries and in snapshots.

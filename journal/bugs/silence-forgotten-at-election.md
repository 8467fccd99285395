# An election reset a dead node's silence

- **Found by:** A model tester who read public bug reports.
- **Showed:** A long-dead seat went a whole `--retire-after` after the join, not at once.
- **Cause:** Beats handed counts on only while a joiner was waiting.
- **Fix:** They always do.
- **Test:** `RosterUpkeep.ASilenceIsHandedOnBeforeAnyoneHasJoined`.
- **Cost:** Up to eight counts in each beat while nodes are dead.

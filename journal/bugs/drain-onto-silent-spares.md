# A drain gave ranks to a dead node's spares

- **Found by:** A model tester of the operator's tools.
- **Showed:** Under a hold, `pset drain` exited with 0 and evicted a live member, though status showed no usable spare.
- **Cause:** The rehearsal only ranked late nodes last.
- **Fix:** The rehearsal, and the repair of an unforced drain, bar them.
- **Test:** `Placement.ADrainTakesNoSpareFromASilentNode`.
- **Cost:** A drain is refused while the only spares' node is late.

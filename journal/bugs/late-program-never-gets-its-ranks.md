# A program that started late never got its ranks

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** All of `atmosphere` attached after `startup_limit`, and was refused as of another family.
- **Cause:** My fix for missing ranks' families made a guess from the union binding.
- **Fix:** A family that holds no rank yet overrules the guess. If the early program has spares they still take those ranks at the limit, as before: nothing tells that case from a launcher's. The next tester showed that this let an idle process take a late launcher's rank (`LateProgram.GetsNoRankAmongALaunchersSlots`), so slots are never overruled.
- **Test:** `LateProgram.GetsItsRanks...`; the tester's script was seen to fail.
- **Cost:** A pass over the spares while a rank that never came is vacant.

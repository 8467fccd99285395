# A program that started late never got its ranks

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** All of `atmosphere` attached after `startup_limit`, and was refused as of another family.
- **Cause:** My fix for missing ranks' families made a guess from the union binding.
- **Fix:** A family that holds no rank yet overrules the guess. If the early program has spares they still take those ranks at the limit, as before: nothing tells that case from a launcher's. The next tester showed that this let an idle process take a late launcher's rank (`LateProgram.GetsNoRankAmongALaunchersSlots`), so slots are never overruled.
- **No fix for the rest:** Take a job in which `ocean` and a spare of its family have come, and no rank of `atmosphere`. Either `atmosphere` is another program that is late, or a part of the same one
  whose node has failed. The log is the same in both until the limit, and in the second the manual promises the spare. Leaving the rank vacant hangs that job for good
  (`TwoFamilies.ASetOfWhichNoRankCameIsOfItsUnionsFamily`). Only the user knows, and says so by `startup_limit`. It is also the rule for a family that has died out.
- **Test:** `LateProgram.GetsItsRanks...`; the tester's script was seen to fail.
- **Cost:** A pass over the spares while a rank that never came is vacant.

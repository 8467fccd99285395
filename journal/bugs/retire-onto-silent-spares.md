# Under a hold, a retirement gave a rank to a dead node's spare

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** The live spare was on a node where another had failed.
- **Cause:** Such nodes came after late ones, and I had mended only the drain.
- **Fix:** Under a hold a late node comes last in every repair.
- **Test:** `Placement.UnderAHoldASilentNodesSpareIsTheVeryLastChoice`; the tester's script was seen to fail.
- **Cost:** None.

# `publish replace` took a spare of the wrong family

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** In a set of two families, the first one's spare took the other's rank.
- **Cause:** It went by the set's first member.
- **Fix:** It goes by the rank's holder.
- **Test:** `TwoFamilies.APublishGivesARankToASpareOfItsHoldersFamily`; the tester's script was seen to fail.
- **Cost:** None.

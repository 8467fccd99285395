# The report called a half-recovered fault recovered

- **Found by:** The journal, as a known weakness of the rule.
- **Showed:** A process was in two sets that both meet, and only one met again.
- **Cause:** One meeting for each lost process was enough.
- **Fix:** Each set that was meeting regularly must meet again, itself or in a union. A set that has met only once is let off, since a first barrier looks the same in the log.
- **Test:** `RecoveriesTest.EachSetThatMetRegularlyMustMeetAgain`. It needs the new interface, so it was not seen to fail.
- **Cost:** A set that used to meet, and has stopped by design on the same version, now reads `not met again`.

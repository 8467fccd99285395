# A retired host came back on another port, or without its name

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** It got a new seat with no `--reinstate`.
- **Cause:** Only the last seat at its address was looked at.
- **Fix:** It is looked up by name too.
- **Test:** `Enrolment.ARetiredHostStaysOutAtAnotherAddress`; the tester's script was seen to fail.
- **Cost:** None.

# An emptied node exited as retired on an old log's word

- **Found by:** A model tester who tried to break the fixes of spares and retirements.
- **Showed:** It had been put back meanwhile, and a restart then waited for it.
- **Cause:** My fix that keeps retired nodes out took one peer's whole log for the job's.
- **Fix:** It asks for 'latest' first.
- **Test:** `Enrolment.AnEmptiedDaemonDoesNotGoOnTheWordOfALogThatMayBeOld`; the tester's script was seen to fail.
- **Cost:** Without a quorum such a daemon waits.

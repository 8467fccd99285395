# After an outage one member rebuilt alone

- **Found by** a model tester of the clients.
- **Showed as** a `pset_rebuild` after `OUT_OF_TOUCH` that returned a checkpoint's meeting on the old version, or waited for ever if that meeting had been collected first. The peers worked on.
- **Cause.** Any meeting that was open or had held since the outage counted as proof that the peers had stopped. They may take it for a checkpoint's.
- **Fix.** That proof is deleted. The rebuild begins as if `newer_than` named the version that the process had.
- **Cost.** A process that sat an outage out, and later rebuilds on the same version, makes one new version even if it has met since.
- **Tests.** `Sequel.ARebuildOutOfTouch*` and `Sequel.NoMeetingSince*`; the planted bug `rebuild-alone`.

# A meeting's call went on under the next id

- **Found by** a model tester of the clients' record.
- **Showed as** a spare that brought its former id's checkpoint to a meeting, so that all rolled back to one that was long gone; and as `SUPERSEDED` for a meeting that had held.
- **Cause.** An open call did not remember its id, and a rejoin dropped outcomes that were uncollected.
- **Fix.** The call belongs to the id that made it, and gives its outcome or `EVICTED`. An outcome that no call awaits is still given up, or the loop's next
  rebuild would get a view without its new id; `pset_meet` then says `EVICTED`, and no longer denies it.
- **Tests.** The three `ClientInDoubt` tests that name a rejoin or the next id. No cost.

# The start-up limit went by wall clocks

- **Found by** a model reviewer of the design, and a model tester who played a user.
- **Showed as** ranks that "never came" 2.5 s after an election to a node whose clock was ahead, or just after a suspension.
- **Cause.** The deadline was derived from the first attach's time, by another coordinator's wall clock, again at every round.
- **Fix.** It counts the coordinator's running time. Beats carry what has been spent, so a successor goes on from there. It stops under a hold, and starts again at the release.
- **Near it.** Crash bars still go by entries' times, since those are what a log means. A time more than a window ahead now counts as aged, so a wrong clock bars a rank for two windows at most.
  That has no test. A clock of the job's own for entries was rejected, since `pset log` shows them as the time of day.
- **Tests.** `StartUpLimit.*` in `tests/unit/sim`.
- **Cost.** After a time without a quorum, a missing rank gets the whole limit again.

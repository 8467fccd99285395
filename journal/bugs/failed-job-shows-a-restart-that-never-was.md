# A failed job showed a restart that never was

- **Found by** a model tester.
- **Showed.** `pset worlds` gave one restart too many for a job's only world.
- **Cause.** Launchers agree on a failure at the next version's meeting, which was taken off the count only for declared worlds.
- **Fix.** It is taken off whenever launchers have ended the job with a failure.
- **Cost.** None.
- **Test.** `tests/cases/user/failed-job-shows-a-restart-that-never-was`.

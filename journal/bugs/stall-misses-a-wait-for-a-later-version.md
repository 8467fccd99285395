# A rebuild that waited for a later version was no stall

- **Found by** a model tester.
- **Showed as** a `pset wait --stall` that never returned, after one rank had exited with 0 without leaving.
- **Cause.** Such a vacancy counts only while a meeting waits for it, and a rebuild with a high `newer_than` came to no meeting.
- **Fix.** It arrives at the meeting of a version with a vacancy, which can't complete and has no meeting limit. A member that sleeps in `pset_wait` is still missed: the daemons see the same for one that computes while a thread watches for views, and that job must not be requeued.
- **Cost.** One arrival for each such version.
- **Test.** `test_a_worker_that_waits_for_a_finished_rank_is_a_stall`.

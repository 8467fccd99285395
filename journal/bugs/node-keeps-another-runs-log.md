# A node stayed with a run that was over, or had never begun

- **Found by** a model tester of the operator's tools. The frozen founder was a listed limit.
- **Showed.** An emptied node copied an earlier run's log from a node whose folder had been missed,
  and never came back to the running job. So it was with a founder whose first entry had reached
  nobody before a second `pset init`.
- **Cause.** An empty log takes its first entry from whoever answers first. Messages of any other
  job id were then dropped in silence.
- **Fix.** A daemon without a quorum that hears a beat of another run, which has committed, shelves
  its log and starts again, if that log was never readable or has one entry. Any other log may be
  all that is left of something, so it stays, and both ends log the cause. Going by any message of
  the other run would be wrong: a stillborn founder could make the real job's followers drop entries
  that they don't yet know to be committed.
- **A first try was wrong.** It passed its own test and was merged, but in the tester's case the
  emptied node asked the same stale peer after each start, and shelved ten logs a second. It now
  ignores a run that it has left. And a stale daemon that hears the other run's beats answers no empty
  daemon, so its history is no longer copied at all, unless the running job has been silent for 10 s.
- **Test.** The first three tests of `test_other_runs.py`, seen to fail without the fix.
- **Cost.** None.

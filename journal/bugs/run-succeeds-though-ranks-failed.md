# `pset run` exited with 0 though every ocean rank had aborted

- **Found by** a model tester who used pset as a newcomer. Two ranks of a shrinking set had finished.
- **Cause.** It counted exits with 0, whoever's they were, against the number of ranks that can't shrink.
- **Fix.** It reads from the log who held each such rank last, and asks how that process exited. One that was evicted
  does not count, whatever its status.
- **Test.** `tests/system/test_run_status.py`.
- **Cost.** The log is replayed once, if the program has not ended the job.
- **On the way.** A tester of this fix found two more ways to 0: the program had deleted the set, which was new, or the
  rank had gone to a spare that had already exited. The layout's deleted sets now count, and so does the order of exits.
- **Then** a model reviewer showed that the order of exits gave 137 for a job that a spare had finished, if the killed
  rank's wrapper exited last. Now a spare is passed over only if it was seen to exit before the log gave it the rank. A
  set that was deleted and made again hid a failure too.
- **Last,** an idle spare that exited with 0, unheard and unseen until after it got a rank, passed for one that had finished at once. Nothing in the log tells them apart.
  But its mailbox shows how far it had read, and its daemon now keeps that for `pset run` to ask. A spare that never read the entry with its rank is passed over.
  If that daemon has gone too, the order of exits decides as before. `test_an_idle_spare_whose_exit_is_seen_late_changes_no_status` was seen to fail without this.

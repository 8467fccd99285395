# A log that was copied after `pset wait` had no end

- **Found by** a model tester of the operator's tools.
- **Showed.** `pset log` on the copy showed no end, and `pset wait` on it failed. So it did if the
  daemons were killed at that moment.
- **Cause.** A new commit index alone is written after a quiet second.
- **Fix.** The end's is written at once, and `pset wait` returns only when the node's log has it, or
  its disk has failed.
- **Test.** `test_other_runs.py::test_the_log_has_the_end_when_wait_returns`, seen to fail without
  the fix.
- **Cost.** `pset wait` can return one write later; on a disk that hangs, 5 s later.

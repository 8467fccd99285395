# `pset wait` beside a frozen daemon missed an early end

**Cause:** its own call gave up after 250 ms, and it then read the log for the other nodes' addresses. `JobLog` first calls the daemon again, with a long timeout. The other daemons had gone by the time that call failed.

**Fix:** after an unanswered call it reads the files alone. When it can't tell the status it now exits with 125, since 1 looks like a job's own.

**Test:** `test_wait_that_starts_beside_a_frozen_daemon_hears_an_early_end`.

# A daemon that fetched its backlog at full speed lost its live processes

- **Found by** a model that let the test of [a dead member behind a filling daemon](dead-member-behind-a-filling-daemon.md) run on: the live process "went silent with the node" in 2 of 4 runs.
- **Cause.** A daemon is stuck if its lag, counted in entries, does not shrink. Short new entries outnumbered the long old ones that a link of 1 Mbit/s brought. And the archive took that link for seconds between two pulls.
- **Fix.** A backlog is waited for while it arrives, unless the last one left no less of a lag. The archive waits while a laggard's entries arrive. Six runs of six then kept the process.
- **Test.** `SlowLinks.ADaemonKeepsItsProcessWhileABacklogOfLongEntriesComes`.
- **Cost.** After an outage, a link that is slower than the log is found out only at the end of its first backlog.
- **Left.** A daemon whose lag has grown by then still counts as stuck, as when it needs a second long snapshot.
  In the simulator, links of 20 kB/s and 40 s of 1,500 new sets a second cost the process; 800 a second did not. `test_open_fault[ABacklogThatGrows]` has that run.
- **A failed attempt.** With every arriving backlog excused, the process was still evicted. So the rule above is not the whole cause, and the rest was not traced.

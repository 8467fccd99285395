# A daemon that fetched its backlog at full speed lost its live processes

- **Found by** a model that let the test of [a dead member behind a filling daemon](dead-member-behind-a-filling-daemon.md) run on: the live process "went silent with the node" in 2 of 4 runs.
- **Cause.** A daemon is stuck if its lag, counted in entries, does not shrink. Short new entries outnumbered the long old ones that a link of 1 Mbit/s brought. And the archive took that link for seconds between two pulls.
- **Fix.** A backlog is waited for while it arrives, unless the last one left no less of a lag. The archive waits while a laggard's entries arrive. Six runs of six then kept the process.
- **Test.** `SlowLinks.ADaemonKeepsItsProcessWhileABacklogOfLongEntriesComes`.
- **Since.** A daemon whose lag had grown by the end of its first backlog still counted as stuck. [That has ended too](a-jam-evicts-an-emptied-daemon.md).

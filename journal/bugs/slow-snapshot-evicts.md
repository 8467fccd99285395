# A restarted daemon whose snapshot was slow in coming lost its processes

- **Found by** a model tester of the core: a snapshot of 1 MB, a link of 1 Mbit/s, and a restart within 0.1 s.
- **Causes.** With an empty disk the daemon was in no tally until it had the whole snapshot, so it was silent. With an old disk its admission lay behind the snapshot, so it called itself ailing.
- **Fix.** An empty daemon tells its parent that a snapshot is arriving, and the parent reports the seat that its own roster has at that address. The daemon's host list would be only a guess.
  The time to be admitted runs from when the daemon has what was committed by its first beat.
- **Tests.** `SlowLinks.AnEmptiedDaemonKeeps…` and `SlowLinks.ADaemonWithAnOldDiskKeepsItsProcessWhileItsSnapshotComes`, both seen to fail without the fix.
- **Cost.** A flag in each reply to a wave. Processes that died with such a daemon are evicted only once it has caught up.

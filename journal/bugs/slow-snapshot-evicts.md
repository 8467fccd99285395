# A restarted daemon whose snapshot is slow in coming loses its processes (open)

- **Found by** a model tester of the core: a snapshot of 1 MB, a link of 1 Mbit/s, and a restart within 0.1 s.
- **Causes.** With an empty disk the daemon is in no tally until it has the whole snapshot, so it is silent. With an old disk its admission lies behind the snapshot, so it calls itself ailing.
- **No fix was tried,** for lack of time. An empty daemon knows its seat only from the host list, so its answer could keep another node's processes alive.
- **Test.** `OpenFaults.DISABLED_AnEmptiedDaemonKeepsItsProcess…`.

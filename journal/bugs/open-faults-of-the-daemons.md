# Faults of the daemons that are still there

Each has a script in `tests/unit/sim/open_faults_test.cpp`.

| Fault | Found by | Why it stays |
| --- | --- | --- |
| A process that died while its daemon was down, and has no tether, costs the process timeout | The journal | With the directory emptied and no reboot, nothing tells it from a frozen process, which is owed that time. It would take each process's pid in the log, and so in every daemon's memory, which now holds about two bytes a process. That was not tried |
| A joiner that fails stops a job that had no vote to spare | A model tester of the core | Exactly half of the new roster is then dead, and [each way round it breaks a promise](joiner-stops-the-job.md). None was built |
| Every running daemon loses its log at once | The journal | No disk has the history, and a log is refilled only from one. A snapshot from memory would lack the archive. That was not tried |
| A busy coordinator that loses packets stays | The journal | Its own work could explain its slowness, and would slow a successor as much. No fix was tried |

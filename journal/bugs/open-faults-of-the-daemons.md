# Faults of the daemons that are still there

Each has a script in `tests/unit/sim/open_faults_test.cpp`.

| Fault | Found by | Why it stays |
| --- | --- | --- |
| A process that died while its daemon was down, and has no tether, costs the process timeout | The journal | With the directory emptied and no reboot, nothing tells it from a frozen process, which is owed that time. It would take each process's pid in the log, and so in every daemon's memory, which now holds about two bytes a process. That was not tried |
| A joiner that fails stops a job that had no vote to spare | A model tester of the core | Exactly half of the new roster is then dead, and [each way round it breaks a promise](joiner-stops-the-job.md) |
| A restart waits if the emptied and the unwritable disks together make half | A model tester of the fixes | The readable majority must have synced. A rule was tried in the model: a majority that is not absent has synced, everyone else assents, and the readable majority may include assenters. All seven `stalled-` cases held, with up to 22.6 million states. It was not built: it changes every tally and ballot, with too little time left to test that, and the wait takes three faults at once and loses nothing |

# Faults of the daemons that are still there

Each has a script in `tests/unit/sim/open_faults_test.cpp`.

| Fault | Found by | Why it stays |
| --- | --- | --- |
| A process that died while its daemon was down, and has no tether, costs the process timeout | The journal | With the directory emptied and no reboot, nothing tells it from a frozen process, which is owed that time. It would take each process's pid in the log, and so in every daemon's memory, which now holds about two bytes a process. That was not tried |
| A joiner that fails stops a job that had no vote to spare | A model tester of the core | Half of the new roster is then dead. [The one way round it](joiner-stops-the-job.md) gives up a seat before `--retire-after`, and was not tried |
| A restart waits if the emptied and the unwritable disks together make half | A model tester of the fixes | The readable majority must have synced. Counting an assenter's readable log needs the model first; found too late, and not tried |

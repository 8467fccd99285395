# Faults of the daemons that are still there

Each has a script in `tests/unit/sim/open_faults_test.cpp`.

| Fault | Found by | Why it stays |
| --- | --- | --- |
| A coordinator whose path loses long packets is evicted late: after over 9.5 s in 4 of 5,000 seeds at five nodes | The simulator, with its limit cut from 20 election timeouts to 10 | It holds office for 2 to 3 s. Only then is it behind the log, and its successor counts 1.2 s and the process timeout from there. No fix was tried, and the limit is 20 again |
| A total restart waits for one disk that takes no writes | A model tester of the operator's tools | Every daemon must sync the term. Letting one vouch for a log without that changes the quorum rule and its model, and was not tried. `pset recover` goes on, from the best log |
| `pset recover` never ends while one answering daemon's disk hangs, and does not name it | A model tester of the fixes to recovery | A slow write costs the vote only once the job has committed without it, so that daemon is named and never votes. Found too late to change the rule. Stopping that daemon lets the recovery end |
| A cut of 0.5 s within 2 s of a new firewall can evict | Reading | TCP retries at 0.6 s, and no new link opens. Until a probe has failed while the node was heard, that is exactly what a death shows. Checking more often only narrows the window |
| A process that died while its daemon was down, and has no tether, costs the process timeout | The journal | With the directory emptied and no reboot, nothing tells it from a frozen process, which is owed that time. It would take each process's pid in the log, and so in every daemon's memory, which now holds about two bytes a process. That was not tried |

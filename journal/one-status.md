# One status for a job

**Problem.** The log closed at the first end. Whatever happened later was known only to the process that saw it, so `pset run`,
`pset launch`, `pset wait` and the Slurm script could give four statuses, and [0 for lost results](bugs/status-0-for-a-job-that-lost-results.md).

**Decision.** Processes are told of an end at once. If its status is 0, it is provisional until every node's supervisors have
reported, and the log then gets a conclusion. Only the conclusion ends daemons and waits. An end without the provisional mark is its
own conclusion, so older logs mean what they did.

The options were weighed by reasoning, and none but the chosen one was built.

| Option | Why not |
| --- | --- |
| Bring losses to the launchers' last meeting | Output is still being written then, and a libpset program has no such meeting |
| Supervisors attach as processes | They would take ids and count as live, and a client closes at the end |
| One record in the directory for each supervisor | Under Slurm that is one for each rank, on every daemon. A daemon sums its node up instead, in two bits |
| Reports as files in the daemon's directory | A full disk is the likeliest cause of a loss |
| The library reports `exit` | `_exit` and `exec` would pass for kills, and a program may detach before it writes |

| Corner | Answer |
| --- | --- |
| A supervisor dies after the end | Its socket closes without a report: 74, if results were at stake |
| Its node is lost | The coordinator gives it 10 s, since no repair waits. A node without members is given up at once, with no loss |
| Its daemon restarts, or all do | Each message has the whole state. Supervisors get a process timeout to come back, and count as dead if none does |
| One rank fails while another writes | The loss is logged, and the wait goes on. Only an operator's end with another status cuts it short |
| A member fails just before the end | The log's order decides: if the job learned of it first, the program ended the job knowing it |
| `./model \| tee log` | The daemon opens a pidfd before the attach returns, and reads the exit from it. A supervisor that opened it could be too late |
| A warning | It goes to the attached process, once that has a handler |

A pidfd and two bits for each node turned out to be [too little](bugs/deaths-that-no-supervisor-reported.md).

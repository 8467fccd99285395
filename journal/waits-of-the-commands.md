# The waits of the commands

Each wait in `src/cli` was read once. It must end with a message and a status when what it waits for can no longer come.
Every call to a daemon's admin socket has a time limit, and every call of an observer but `pset watch`'s has 10 s. They are not listed.

| Command | Waits for | Ends |
| --- | --- | --- |
| `init` | Its daemon, then the others | With 1 after `--wait`; after 5 s if another job has the folder |
| `up`, `run` | The last job's daemons to leave | With 2, once they are overdue |
| `up`, `run` | Their daemons | With 1 when one exits, or after `--wait` |
| `run`, `task` | The log to have the tasks' reports | After `--patience` without a quorum. **It said nothing; now it does** |
| `run` | The job's end | By the exits, or after `--patience` with an obstacle. **A spare that slept in a finished rank was no obstacle; fixed** |
| `run` | Processes after the end | After `--grace`; then SIGTERM, and SIGKILL after 2 s |
| `run --mpi` | Its launchers after the end | When they exit, after their grace. It wakes stopped ones. Only a signal ends their wait for a reader of the output |
| `run`, `task` | The daemon's word on an exit | After 5 s, and the wrapper's status then counts |
| `run`, `task` | Leftovers, or a look at `/proc` that works | With 74 after `--linger` |
| `task` | Its program | At its exit, or `--grace` after the job's status |
| `wait` | The folder, the run that `--id` names, or the next run | With 1 or 2 after `--patience`. **`--timeout` did not limit the last two; fixed** |
| `wait` | The job's end | After `--patience` without any daemon, after `--stall`, or after `--timeout` |
| `watch` | A change, then the final status | **For ever, if its daemon or the others had gone.** Now with 1 after `--patience` |
| `end --by-exits` | Working members, and their exits | After `--patience` if all wait for a vacant rank; with 1 without a daemon or a quorum |
| `launch` | A seat in a job | With 1 after `--patience` without its daemon or half of the hosts; with the job's status at its end |
| `launch` | Earlier nodes' counts of slots | The same, or it goes on after half of `startup_limit` |
| `checkpoint` | Its commit | With 1 after `--timeout` |
| `drain --after-checkpoint` | A commit | With 1 after `--timeout`, at the job's end, or without its daemon |
| `recover` | A quorum | With 1 after `--timeout` |
| `down` | Results, then the daemons' exits | After 10 s; then SIGTERM and SIGKILL, and 1 after 5 s each |
| `down` | Launched ranks | When their launcher has ended them, or it or its daemon has gone |
| `log`, `diff`, `report`, `get`, `wait` | Entries from the daemon, a mended history, the end on disk | Each after a fixed time. They go on with what there is |
| `top` | A key | On a terminal it shows that it is out of date. Otherwise with 1 without a daemon |

These have no limit by default, since what they wait for can still come:

- a program that works, or writes its results;
- a daemon or a launcher that is stopped and not gone;
- a quorum, while the other nodes are only silent;
- `pset init`, while most of the hosts have a daemon.

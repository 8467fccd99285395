# The launcher's waits

Each wait in `src/launch`, `src/keep` and `src/fence`, and what ends it when what it waits for can no longer come.
A model made the list by reading. Of the state machines in `src/keep` and `src/fence` it read only the fetcher, and took the others' limits from their headers and the manual.
`tests/system/launch/test_launch_bad_nodes.py` and `test_launch_outages.py` play the rows in bold, which had no end before.

Two rules cover most rows. A wait for another node ends with the world, since a node that is lost, blocked or unfit makes a new version.
And a node that holds up its world asks for a spare in its place, and leaves after `--stall`.

| The launcher waits for | Where | What ends it |
| --- | --- | --- |
| Its daemon, at the start | `await_job` | `--patience`; status 1 |
| Earlier nodes' slots | `agree_on_first_rank` | Half of `startup_limit` |
| Its daemon, later | `Membership` | `--patience`; status 1 |
| A majority, whose ports refuse | `PeerWatch` | `--patience`; status 1 |
| The daemons, under `pset hold` | `Launcher::is_held` | 60 times `--patience`, and then as above |
| **Any call that blocks its loop** | `Slots::show_life` | The process timeout; spares take over |
| The others at a meeting | `Slots` | Their eviction, or the job's end |
| A replaced node's lease | `Machine::release_ranks` | The time in the log |
| The pause of a retry | `Gate` | 30 s |
| **Room in `/dev/shm`** | `Gate` | A swap after 6 s; `--stall` |
| The health check, and `--on-hang` | `Hook` | `--command-limit` |
| The answer to a swap | `Gate` | A refusal, after which the ranks run; without a lease, `--stall` |
| **`pset-pmix`, a rank's `exec`, or a read of rank 0's input** | `Crew::count_delay` | A swap after four process timeouts; `--stall` |
| A piped input to catch up | `Input` | 60 s; status 1 if rank 0 reads it |
| The log to take the input's mark | `Input` | The world's end; without a lease, `--stall` |
| **A lease, while in touch** | `Gate::note_lease` | A swap after the process timeout; `--stall` |
| A lease or a majority's word, while out of touch | `Machine` | `--stall`; status 1 |
| The old members to try a program that can't start here | `Machine` | About 1.7 s; status 1 |
| A fence | `WireUp`, `fence::Client` | The world's end. A rank that exits without MPI fails it. **A node that can't give its part leaves** |
| A stopped rank | `Crew::look` | The process timeout; a crash |
| What ranks have left running, **also if it can't be seen** | `Ranks::clear` | `--linger`; status 74 |
| Ranks that were asked to exit, and core dumps | `Machine`, `Crew::kill` | `--grace` |
| Killed ranks | `Machine` | 60 s; status 1 |
| A peer's bytes | `keep::Link` | 10 s |
| A rank's last checkpoint, in its next seal | `keep::Machine` | 10 s; `PSET_TIMED_OUT` |
| The log, to recall or commit a checkpoint | `keep::Runner` | The world's end |
| A commit, and then the handover, as it leaves | `Launcher::leave` | `--grace` for each, or SIGINT |
| **The removal of its link in the daemon's folder** | `Scratch` | 2 s |
| The job's final status | `await_exit_status` | `--patience` out of touch, or a second signal |

## Waits without a limit

What these wait for can still come, and giving up would lose work.

| It waits for | Who is told |
| --- | --- |
| `pset init`, or spares | `pset status`. `pset run` ends the job after its `--patience` |
| A majority that is silent, while it has no ranks | The launcher says so once |
| Kept files that a live node has, with no spare | The launcher says so once |
| Running ranks, and those that have left the job | Nobody, without `--progress-limit` |
| The reader of its output, or the file system of that file | Nobody: the message would go the same way |
| The program's file or the daemon's folder, before it has attached | Nobody on this node. The job gives its ranks to spares after `startup_limit` |

## Left open

- A rank that hangs on a mount after its first `exec` counts as running.
- A launcher of the MPI library has no slots. If its loop blocks, its ranks lose their lease, and it is their daemon that judges them.
- If lookups in the daemon's folder hang, rank 0's node can't log its input or ask for a swap. By reading, it is replaced only after `--stall`.

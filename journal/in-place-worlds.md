# Checkpoints in memory and hangs for the MPI library

`--keep`, `--progress-limit`, `--health-check`, `pset restart`, `pset signal` and planned moves were refused in place, since all hang on a *world*, and such
ranks outlive worlds.

**A world is now each version of the launchers' set that has met, in both modes.** A block's request names that set, so the log has the same `WorldState`.
The launcher reads the same `World` from the view, and gives it to the same watchdog, gate and keep machine.
Guessing the set from the meetings' sizes was rejected unbuilt: two sets with the same members would have switched the watchdog off silently.

## Checkpoints

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| When the restore begins | At the meeting, beside the creation of the communicators | At the new version: survivors may still be writing in `next` |
| Whose seal it is | `$PSET_KEEP` is a link that the rank itself turns in `pset_mpi_rebuild` | The launcher turns it: a rank whose rebuild timed out could seal old work into the new world |
| What survivors go on from | The same files as everybody, from their own node | Their own memory: it is ahead of the commit |
| The two fences | A second series for the version | Through the PMIx server's: every rebuild's addresses would wait for the checksums |

A launcher without the flag would never enter that series, so the coordinator refuses its block.

## Hangs

| Option | Outcome |
| --- | --- |
| Replace all ranks, as the restarting launcher does | Throws away the memory that this mode exists to keep |
| Replace the node of the rank that stopped first | A guess, and needs a word from every node |
| A new version; then replace the nodes of the ranks that don't come to rebuild | Chosen. The revocation frees all that wait in MPI, so a deadlock replaces nobody, and a spinning rank names itself |

The library sets one byte in the launcher's memory while the rank is at work. The same rule finds a rank that hangs after a fault, when no world is running.

## A silent link

A new version does not cure it. `TCP_USER_TIMEOUT` was rejected unbuilt: an outage of the whole network would break every link, and replace nearly every node.
Instead, a connection counts as broken if it was silent at a meeting that both ends came to, and TCP's next try goes unanswered too. The repair of broken links
does the rest. It takes a meeting, so without `--progress-limit` such a hang lasts until TCP gives up.

## Measured

On three cores of a busy machine, with Open MPI 5.0. `tests/mpi/recovery-times --rounds 5` has 16 ranks; its table is in docs/mpi-library.md.
ULFM's shrink alone took 36 ms (worst 41), which beats the library's 71 ms (worst 122), but leaves the job a rank short. Its spawn took the other 1.6 s.
In a network with only loopback, the spawned rank could reach nobody until `btl_tcp_if_include` named it.

`tests/mpi/fault-share --rounds 2`: 8 ranks of 16 MiB, and 183 s without faults or checkpoints. The disk is a sleep of 1 s, so the first row says what such a file system would cost, and not what this machine's does.

| | Seconds | Faults | Share |
| --- | --- | --- | --- |
| On disk, every 9.5 s | 237.7, 219.1 | 4, 4 | 23.0%, 16.5% |
| `--keep`, every 2 s | 196.0, 200.5 | 3, 4 | 6.7%, 8.8% |
| The same in place | 195.7, 197.3 | 3, 4 | 6.5%, 7.3% |

This model starts at once, so staying in place gains it little.

`tests/mpi/keep-trials --faults 15 --runs 5 --at-once 5 --first-seed 2` ran beside other jobs on those cores. Three runs passed. Two failed within the same 20 s,
because sound ranks were evicted as frozen. Steps of 0.2 s took 5 s then, so overload is the likely cause. No run had a wrong word.
Seeds 7 to 18, three at once with nothing beside them, all passed: 180 faults.

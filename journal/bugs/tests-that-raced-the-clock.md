# Tests that raced the clock

Each ran beside a real-time loop on every core, which took 20 to 50% of it in spells of up to 0.4 to 0.7 s, as a host's steal does.

| Test | The race | Now |
| --- | --- | --- |
| `test_the_speaker_dies_between_the_result_and_the_end` | By its log: 400 steps had to end before the speaker, whose daemon was stopped, lost patience | A preloaded library halts the speaker at its result |
| `test_lost_logs_fail_a_run_that_ends_soon_after_the_power_is_back` | The run ended at a fixed time. Remounting five disks took 6 to 8 s, in 8 of 8 runs that shared half a core | The record is cut 6.5 s after the machines' return |
| `test_a_retired_hosts_name_is_refused…` | It gave a joiner's name to a daemon that had not applied the join | It waits for that |
| `test_an_emptied_node_that_has_copied…` | By reading: it killed a daemon whose copy was not yet on disk | It waits for that |
| `test_a_programs_abort_comes_before_a_later_exit` | Open MPI prints before it aborts, and the exit came 0.1 s after the print | It waits until the abort has arrived |
| The rehearsal's power cuts | `umount` once found a disk busy. By reading: another thread's child held a copy of an open file | All files are closed before the first `umount` |
| `test_a_minority_refuses_a_storm` | It once counted no message. By reading: the survey of relays fell into an election | Then every daemon is counted |
| The `flap` of `launch-trials` | `ip` could stretch a flap of 0.35 s beyond the ride-through | Each is timed, and a restart counts unless one took over 0.5 s |
| Freezes of ranks in place | By reading: a lease that lapses and returns continues every rank, and so undid the fault | The rig stops the rank again |

## Not a race: ranks that `keep-trials` saw evicted as frozen

In those two runs, commits were 10 to 20 s apart and daemons lost their quorum. Each time both ranks of a node "froze" together.
Ranks stand still while their launcher renews no lease. Stopping only a launcher gave the same verdict after 5.25 s, which is the process timeout.
So a starved launcher is the likely cause, and such a node does hold up its job. Nothing was changed.

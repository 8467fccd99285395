# What keeps CI from passing

No whole run of `.ci/run` has passed on the fixes to 0.7.0. On commit 4f3e5c06 all tests passed but two, which fail only now and then.

| Test | How often | What is known |
| --- | --- | --- |
| `test_case[known/power-cut-reruns-finished-worlds]` | 6 of 22 plays | In the one failure that was read, the case's `scontrol update StartTime=now` came within a second of the requeue. Slurm then said "Job 1 already killed, do not launch batch job", and pset never ran. The case should let that second pass first. |
| `test_the_other_nodes_ranks_keep_their_memory[mute]` | Once in CI, and in 1 of 8 repeats; 0 of 8 on 0.7.0 | No end of the silent link made way within 15 s. The cause is not known, and may be new. The first suspect is that the watcher now polls with `poll_once`, and not with a probe. |

Two simulator seeds of over 90,000 fail with "a dead member stays": 120051587 and 120084984. Both fail alike on 0.7.0, and neither is traced or among the known issues yet.

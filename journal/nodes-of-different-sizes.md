# Numbering the slots of nodes of different sizes

Each launcher took its node's number times its own slots for its first rank. With 2, 1 and 2 cores, one rank came twice and two
never, so the job waited out the start-up limit of 60 s.

| Option | Outcome |
| --- | --- |
| Launchers put their sizes in the log, and each waits for the earlier nodes' (**chosen**) | That job begins after 1 s. It costs one more request for each node, not measured at scale. `--first-rank` skips it, as `pset run` and the Slurm script do |
| Fill missing ranks from spares once all launchers have come | Not built: a node's ranks would be scattered, and the log would count faults |
| All slots attach as spares, and the coordinator makes the sets | Not built: ids would follow the order of arrival, so a list would have a run for each node |
| Daemons report their cores to `pset init` | Not built: they don't know `--slots`, or the launcher's affinity |

A launcher that never comes holds later nodes up for half of the start-up limit. Its own ranks take the whole limit anyway.

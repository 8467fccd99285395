# The loop that hung after a hiccup

The README's loop leaves its steps when `pset_check` says anything but `UNCHANGED`, and then calls
`pset_rebuild`. That assumes that all members leave together. `OUT_OF_TOUCH` is one node's state, so after a
cut of 0.5 to 0.9 s, a daemon's restart or a suspension, that node's ranks waited at a second meeting on
the same version, and nobody else ever came. It happened in 13 of 13 trials with a cut or a restart. The loop is
released, so the library had to change, and not the loop.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| Never say `OUT_OF_TOUCH` | A launcher must stop its ranks when its node is cut off. |
| Let that rebuild return the last meeting again, alone | The rank rolls back to its checkpoint and its peers don't: a wrong result in place of a hang. |
| Let any open meeting make the others' checks say `CHANGED` | Every arrival would have to reach every node, and programs that meet at their own pace would be interrupted. |
| A deadline on meetings | It evicts those who are missing, and they are the healthy ones. |
| **The rebuild asks for a new version** | It costs one roll-back for each outage that is reported. |

The attachment remembers the newest epoch that it had been given when it was told. A rebuild on a version
no newer than that sends the renewal that `newer_than` already had. Renewals name the version and merge, so
a rack that comes back node by node makes one version, and none if a repair has made one anyway.

The first idea was to forget this when a later check says `UNCHANGED`. But a program that checks once more
on its way to the rebuild, to see whether it was evicted, would then hang as before. So only a collected
meeting clears it. A program that sits the outage out and later rebuilds on the same version pays one version.

## Reporting less

Since a report now costs a roll-back, short outages must not be reported. Three causes had been reported at
once: a closed socket, a restarted daemon that had yet to hear the coordinator, and an entry too large for the
shared ring, which is no outage at all. A frozen daemon was reported after 1.5 s, whatever the node timeout.

All four are now one lease. While it hears a majority, the daemon writes "in touch until now plus 1.5 node
timeouts" into shared memory, and the library keeps the last value across daemons. A daemon that loses the
majority ends the lease, and one that has not found it yet leaves it alone.

Waiting inside `pset_check` for missed entries would have been more exact, but the call is made in every time
step, and under Python's interpreter lock.

## Results

Five daemons with default timeouts and the README's loop on each, under `pset hold`, so that nobody is evicted.
The faults took the nodes in turn, the coordinator's too. The machine was busy, with a load of 25 to 45 on 32 cores.

| Outage | Trials | Reported | New versions | Hangs |
| --- | --- | --- | --- | --- |
| Cut of 0.5 s | 30 | 0 | 0 | 0 |
| Daemon killed, and started 0.45 s later | 20 | 0 | 0 | 0 |
| Daemon stopped for 0.5 s | 10 | 0 | 0 | 0 |
| Everything stopped for 0.5 s | 5 | 0 | 0 | 0 |
| Cut of 0.8 s | 10 | 0 | 0 | 0 |
| Cut of 1.2 s | 10 | 5 | 5 | 0 |
| Cut of 4 s | 5 | 5 | 5 | 0 |
| Restart after 2 s | 5 | 5 | 5 | 0 |
| Daemon stopped for 2 s | 5 | 5 | 5 | 0 |
| Everything stopped for 3 s | 5 | 5, by 22 processes in all | 5 | 0 |

So the lease saves the roll-back in the first rows, and the renewal ends the hang in the last.

The last row was still wrong: an independent check paused a whole job, as a scheduler does, and it rolled back.
A process that wakes can't tell that from its own node's sleep. Counting only its running time would have it say
`UNCHANGED` for 1.5 s to a sleeper whose peers have moved on, which is the very fault that pset is for. So after a
suspension, and only then, `pset_check` waits until its daemon is in touch again, for two node timeouts at most.

## Two clocks

In a time namespace 100 s ahead, every stamp of the daemon's looked 100 s old, and the loop made 27,400 meetings
in 2 s. With the renewal those would have been versions. `/proc/self/timens_offsets` describes the namespace
of a process's children, which need not be its own. So the library measures instead: the least age that a stamp has
been seen to have is the difference between the clocks. A delay can only make that too large, and so a report late, never false.

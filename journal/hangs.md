# Noticing a hang

A deadlocked world stayed `running` until its allocation ran out.

## Whose progress counts

| Option | Outcome |
| --- | --- |
| Each rank that has reported once must go on | Needs no agreement. Rejected unbuilt: one warning printed by one rank, or an ocean that waits for its coupler, would be a hang |
| Rank 0's launcher asks the others at the limit | Rejected unbuilt: all nodes answer at once, and silence is no answer |
| A launcher that knows better than the log tells it, each at its own turn between half and three quarters of the limit | Chosen. In the unit test 100 busy nodes log 20 reports in 10 limits |

Only rank 0's launcher declares the hang, and the coordinator refuses that if a report or a hold came first.

## Pauses: a wrong guess

At first a node whose ranks were stopped just counted less time, and reported that smaller age. The test of uneven steps
and random pauses then had a false hang. The paused node did not know of progress that another had yet to report, so its
pause was taken off an older age, and up to three quarters of the limit were lost. Counting every pause as progress would
let a large job's hiccups hide a hang for ever. So pauses count as progress once they add up to a tenth of the limit.
The price is that only steps of up to nine tenths of the limit are safe beside a node's pauses, and the test's longest
step went from the whole limit to that. Exact sums would need each pause's interval in the log.

That price is gone. A report now gives the pause beside the age, and each node remembers when it paused. So a node that
hears of later progress takes off just its pauses since then, and reports again. The rule is that every node's ranks have
run for the limit. Adding up different nodes' pauses was rejected unbuilt: 10,000 nodes that each pause for 0.2 s would hide any hang.

## The rest

- `pset_progress()` stores the steady clock in sealed memory. A file could be truncated, which gives SIGBUS, or go with
  `/dev/shm`. A counter would be cheaper, but the launcher looks only ten times a second, and could not tell who stopped first.
  It took 19 to 32 ns of CPU, in nine loops of ten million calls on a busy machine.
- With a limit of 2 s, the next world's rank ran 2.46 to 2.54 s after the last output, in four hangs of three pretend nodes.
- The file is looked at by a thread, since a hung file system is a usual cause of hangs.
- `--on-hang` ends with a barrier in the log. Without one, the first node to finish kills its ranks, and their peers abort.
- `pset restart` is a note that launchers act on, and no bare renewal. A renewal explains nothing, so the abort of a rank
  whose peer was killed first would have ended the job.

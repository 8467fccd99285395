# Commands that misled

**The problem.** In a trial, a job that had stopped for good was reported as "worst recovery 2.6ms, 3
spares left", and a drain that stopped a job exited with 0. Each command was then read for the same
two faults: acting on something other than what was meant, and making a broken job look well.

| Found | Now |
| --- | --- |
| Faults without a recovery were left out of the worst recovery. | The report leads with whether the job is whole, and gives no such figure while one is outstanding. |
| Spares were counted whether or not a rank could use them. | Status, metrics and report share one survey. |
| `drain` sent one request for each node, so a refusal would have left half of it done. `retire` could stop a job in the same way. | One request, refused as a whole. `retire` has the same check, made at the daemon that is asked, so a death in between can still leave a vacancy. |
| A name meant the newest seat that matched, also on a host with two daemons. A retired seat's number was "retired" again with success, while its host ran on in a new seat. | Refused, with the choices. |
| `--dir "$UNSET"` meant the default job, also for `pset end`. | Refused. |
| `--count -1` was the greatest number, and `010` was 8. | Decimal, and no sign where none fits. |
| `pset diff ocean` compared the last version with itself. | It shows the last change. |
| Until a first count of the daemons had ended, status and `recover` said that none answers. | They say that it is not known yet. |

## What counts as a recovery

| Rule | Wrong when |
| --- | --- |
| The first meeting on any set that the fault changed (the old rule) | One burst hits two components, and only one meets again; or a set that shrinks meets while another has the vacancy. |
| A meeting on every set that it changed | The program meets only on their union, so no job ever recovers. |
| For each lost process: all of its sets are whole, and one of them has met (chosen) | A process is in two sets that both meet regularly, and only one does again. Status shows the other as a waiting meeting. |

## Smaller choices

- A node's number with a leading zero is refused, and not read as decimal. Whoever types `010` is
  likely to mean `nid010`, which is node 9 in a list that begins at `nid001`.
- Late nodes' spares are unusable only under a hold. Otherwise such a node answers or is evicted within
  a second, and the count, with its alert, would flicker on a busy machine.
- A line of the log keeps its cause in process ids and node numbers, since scripts match on that, and
  gains hosts before it and ranks after it.

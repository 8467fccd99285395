# What the fixes to 0.7.0 cost

Release 0.7.0 (76b54be5) and the code with the fixes took turns, three runs each, on a quiet machine of 32 cores. Times are in ms, and a range spans the three runs.
The commands were `bench/world/lost-node --rounds 1`, `taskset -c 0-7 bench/ensemble/run --cases crash` and `tests/mpi/keep-figures --jobs 1`.

| Figure | 0.7.0 | With the fixes |
| --- | --- | --- |
| A lost node, until all have met | 608–673 | 645–664 |
| The same for the coordinator's node | 574–643 | 623–644 |
| A lost node, until the first collective | 831–904 | 879–893 |
| A crash in one of 100 sets, median | 19.8–22.0 | 21.6–22.0 |
| A restart after a crash, without `--keep` | 44–50 | 44–50 |
| Until a checkpoint is safe | 176–180 | 173–191 |
| Restored after a crash | 269–290 | 234–276 |
| Restored after a lost node | 1,056–1,073 | 1,040–1,090 |

All ranges overlap. Each run has one loss of each kind, so a cost of a few tens of ms in those rows would not show. Flushes and the fence were not timed, and no fix was timed by itself.

The larger costs are in availability, and each bug's file has its own:

- A job whose flush folder stays full at its end waits for `--flush-limit`.
- A checkpoint that can't be read delays a resume by 30 s.
- With `--fence-command`, a launcher that is killed or frozen costs 10 s and its node.
- Without `--flush`, a world of one node commits nothing while no other launcher can take its copy.

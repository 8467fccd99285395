# Four crashes beside slow disks took 3.1 s (open, not reproduced)

- **Found by** the drill, in both runs of `machines/faults.toml` on 128 machines with an earlier release. On 256 the same event took 0.49 s.
- **The guess,** from reading `burst.cpp`: after a set's second repair in a burst, deaths wait up to 3 s while any node with members is a suspect, and stalling disks keep making suspects.
  The first half is so by design. No run bore out the second, and `Evidence::weigh` names a suspect only if its kernel leaves probes unanswered.
- **Test.** None, since nothing below shows it. Real disks, and real machines, were not tried again.

Each drill killed four members of one set, 2 s into 5 s of syncs of 200 ms, under that scenario's load. They ran on four shared cores, with the daemons' folders in memory.

| Drill | Slow disks | The kills | Times | Slowest, from the last kill until rebuilt |
| --- | --- | --- | --- | --- |
| 104 nodes | A fifth | At once | 6 | 0.21 s |
| 104 nodes | The coordinator's | At once | 6 | 0.06 s |
| 104 nodes | A fifth | Over 0.2 s, which mostly makes three versions | 6 | 0.60 s |
| 104 nodes | The coordinator's | The same | 6 | 1.06 s |
| `machines/faults.toml --nodes 200`, without its last two events | A fifth | The same | 1 | 0.57 s |

The simulator played 120 scripts on 40 nodes, 8 of them with such syncs, with and without the coordinator among those. The kills were 0 to 100 ms apart, beside 0, 2 or 20 changes a second.

| Besides, on those 8 | Slowest, from the first kill until all four were out |
| --- | --- |
| Nothing | 0.60 s |
| The daemon stands still for 200 ms in every 220, as if its loop did the syncs | 0.60 s; 2.19 s if the coordinator is one |
| The node is cut off for 0.3 s in every second | 0.79 s |
| Both | 0.92 s |

A coordinator whose loop stalls is thus the best lead. Why it is so slow was not traced, and the drill's slow syncs did not have that effect on the real daemon.

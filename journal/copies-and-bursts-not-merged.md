# Datagram copies and bursts for each set: built, and not merged

Commit 1b20d51 has three changes for the tail of a repair. They wait, because wrong answers come before speed, and because they have shown no gain at full size.

- A link repeats its unacknowledged bytes in authenticated datagrams (ca0e689 to 1a8e9bd, with a journal entry).
- Each set has its own bursts: the first death goes at once, the next after 10 ms, and the rest after 300 ms (9d327a0). Its gain was not timed.
- An alarm that a later wave has overtaken is still heard (9d327a0).

With 150 nodes on three busy cores, the copies alone took a crash's median at 1% loss from 195 to 198 ms down to 69 to 87, in runs of 30 crashes.

With 2,500 nodes of 16 on 32 cores, 4e19038 and 1b20d51 took turns. Cells are the median and the worst `repaired_ms` of each run. All passed.

| | 4e19038 | 1b20d51 |
| --- | --- | --- |
| `speed/peak.toml`, a crash | 527, 605; 428, 518; 425, 446 | 537, 884; 485, 869; 423, 432 |
| The same, a lost node | 1,246, 1,630; 1,174, 1,507; 1,212, 1,506 | **1,582, 2,476; 1,715, 2,358; 1,580, 1,847** |
| `speed/silent-node.toml` | 867, 907; 852, 910; 845, 940 | 868, 953; 873, 972; 858, 932 |
| CPU of both, the median run, s | 1,071 | 1,223 |

The columns are not quite alike: the newer drill also counts members that stall for 0.2 s after a meeting has held. That can't explain all of the lost node's 370 ms, or the CPU.
The cause is unknown. 1b20d51 also has the lease and the bystanders' probes, which *are* merged, so time its base, 0611c2e, first.

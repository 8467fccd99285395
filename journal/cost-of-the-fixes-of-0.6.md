# What the fixes of losses and wrong answers cost

Release 0.5.0 and commit 8c3b777 took turns on one machine of 32 cores, three times each. The commands were
`bench/run --systems pset --cases crash,node --rounds 6 --passes 1` and `tests/mpi/recovery-times --rounds 2`.
Each run's median is in ms, and the worst sample of all is in brackets. Only the first row has more than two samples a run.

| Case | 0.5.0 | 8c3b777 |
| --- | --- | --- |
| A crash, 2,500 nodes | 61, 66, 66 (100) | 66, 64, 65 (149) |
| A lost node, 2,500 nodes | 656, 671, 650 (691) | 674, 679, 701 (717) |
| The MPI library, a kill | 79, 58, 64 (81) | 84, 59, 57 (88) |
| The MPI library, a silent node | 684, 621, 642 (723) | 953, 987, 1,040 (1,115) |
| Restarting, a kill | 162, 166, 157 (170) | 167, 161, 163 (168) |
| Restarting, a silent node | 1,053, 1,106, 1,165 (1,249) | 1,136, 1,243, 1,162 (1,254) |

The one clear cost is the wait for the old lease in place. The other two losses of a node were slower by about 25 and 70 ms, which is untraced,
and within what such few samples vary by. The fixes were not timed one by one, and neither were checkpoints in memory.

## With the fixes of hangs and false evictions

The same method, at commit 4e433c7. The machine's cores were stolen more during the newer runs: for 32 to 81 s a run, against 7 to 30.

| Case | 0.5.0 | 4e433c7 |
| --- | --- | --- |
| A crash, 2,500 nodes | 73, 65, 76 (106) | 157, 137, 85 (262) |
| A lost node, 2,500 nodes, on loopback | 661, 674, 658 (689) | 765, 716, 719 (789) |
| The MPI library, a kill | 47, 68, 63 (82) | 56, 59, 42 (79) |
| The MPI library, a silent node | 654, 664, 638 (674) | 2,046, 2,136, 2,136 (2,218) |
| Restarting, a kill | 171, 169, 161 (177) | 157, 179, 180 (184) |
| Restarting, a silent node | 1,094, 1,102, 1,142 (1,143) | 2,255, 2,294, 2,266 (2,335) |

The silent nodes show the [ARP wait](arp-wait.md). At a loss each daemon also listed every repaired set's members.
Without that, with `--rounds 9` and with no stolen cores, the rows were these. The two causes were not told apart.

| Case | 0.5.0 | 472a7d4 |
| --- | --- | --- |
| A crash, 2,500 nodes | 63, 62, 64 (72) | 67, 71, 70 (86) |
| A lost node, 2,500 nodes, on loopback | 676, 670, 670 (705) | 704, 661, 700 (715) |

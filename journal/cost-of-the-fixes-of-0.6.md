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

## With the fixes of windows, signals and leavers

The same method, with `--rounds 9`.

| Case | 0.5.0 | 34f6882 |
| --- | --- | --- |
| A crash, 2,500 nodes | 59, 62, 62 (101) | 65, 66, 69 (106) |
| A lost node, 2,500 nodes, on loopback | 673, 674, 673 | 670, 678, 695 (707) |
| The MPI library, a kill | 62, 65, 66 | 84, 61, 80 (89) |
| The MPI library, a silent node | 676, 662, 707 | 2,113, 2,081, 2,130 (2,216) |
| Restarting, a kill | 160, 157, 159 | 160, 163, 164 |
| Restarting, a silent node | 1,091, 1,156, 1,142 | 2,189, 2,267, 2,220 (2,281) |

Then `bench/world/lost-node --count 10` and `tests/mpi/keep-times --jobs 1 --rounds 1`, in turns too. The last four rows have one sample a run.

| Case | 0.5.0 | f181609 |
| --- | --- | --- |
| A silent node until the last `main`, 16 × 16, on loopback | 911, 943, 951 (1,000) | 985, 971, 971 (1,015) |
| A seal of 32 MiB | 0.78, 0.69, 0.79 (47) | 0.79, 0.88, 0.88 (3.9) |
| A copy, % of the link | 94, 91, 95 | 91, 86, 79 |
| A fetch, % of the link | 96, 96, 96 | 96, 96, 96 |
| A repair when idle | 40, 38, 46 | 42, 42, 40 |
| A repair during a copy | 36, 46, 38 | 47, 50, 44 |

From a world's first `main` to its last now takes about 40 ms, against 20, and copies are slower. Neither was traced to a fix.

## With the fixes of handovers, file requests and shared windows

The first method again, with `--rounds 9`. Cores were stolen for 1, 158 and 39 s in the newer runs, against 0, 23 and 10, and the first two rows rise with that.
Whether the newer code also adds to it is not known.

| Case | 0.5.0 | 6026f0a |
| --- | --- | --- |
| A crash, 2,500 nodes | 60, 67, 67 (87) | 66, 157, 89 (188) |
| A lost node, 2,500 nodes, on loopback | 677, 679, 668 (703) | 682, 763, 681 (780) |
| The MPI library, a kill | 50, 61, 81 (87) | 37, 43, 43 (47) |
| The MPI library, a silent node | 696, 674, 682 (712) | 2,115, 2,088, 2,046 (2,215) |
| Restarting, a kill | 149, 168, 172 (180) | 170, 181, 175 (186) |
| Restarting, a silent node | 1,229, 1,086, 1,141 (1,251) | 2,272, 2,239, 2,223 (2,306) |

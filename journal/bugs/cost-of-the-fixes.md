# What the fixes cost together

`bench/run --systems pset --cases crash,publish,latest-all,node,coordinator --passes 1 --rounds 8`, at 2,500 nodes of 16 on one
32-core machine. 2d1fe0e and 11aa067 took turns, three times. These are each run's medians, in ms; a lost node has two rounds a run.

| Case | 2d1fe0e | 11aa067 |
| --- | --- | --- |
| Crash | 200, 160, 86 | 163, 158, 56 |
| Lost node | 816, 766, 672 | 835, 767, 648 |
| Lost coordinator | 882, 870, 713 | 891, 878, 684 |
| Publish | 135, 109, 69 | 143, 99, 30 |
| 'Latest', 40,000 readers | 232, 198, 92 | 203, 195, 48 |

The machine's host was busy in all but the last run, and grew quieter as they went, which favours the later commit. So this shows no gain,
and could hide a cost of a third. The one quiet run is near the published 51 ms for a crash and 29 ms for a publish. No fix was timed by itself
in this way.

## After the later fixes

`pset-drill run` on a quiet 32-core machine, at 2,500 nodes of 16. 2d1fe0e and 2fa3b2c took turns, three times.

| Scenario in `scenarios/speed` | 2d1fe0e | 2fa3b2c |
| --- | --- | --- |
| `silent-node.toml`: rebuilt, median of ten losses, ms | 665, 667, 671 | 862, 802, 829 |
| `flooded-blackout.toml`: settled, s. All six miss the 10 s | 11.9, 10.9, 11.3 | 10.05, 10.8, 11.6 |

The 0.16 s is the wait for TCP's retry, which keeps a short cut behind a new firewall from evicting.

## With dated waves

The first command again, on a quiet machine. 2d1fe0e and ab2a4e8 took turns, three times.

| Case | 2d1fe0e | ab2a4e8 |
| --- | --- | --- |
| Crash | 50.2, 51.3, 50.6 | 52.7, 50.8, 55.9 |
| Lost node | 664, 666, 653 | 632, 674, 638 |
| Lost coordinator | 683, 674, 674 | 684, 675, 689 |
| Publish | 23.5, 25.0, 24.8 | 23.8, 24.2, 25.7 |
| 'Latest', 40,000 readers | 42.7, 37.5, 39.9 | 42.0, 43.1, 46.6 |
| CPU time of the whole run, start included, s | 223, 227, 228 | 249, 254, 261 |

The medians of a crash and of 'latest' are 2 and 3 ms longer, and their ranges overlap. The 12% more CPU is outside the noise; which fix uses it was not measured.

## At the end

The same, and two of the required scenarios after each run. 2d1fe0e and f3a00c9 took turns. The host was busy in the first two turns, more so for f3a00c9.

| Case | 2d1fe0e | f3a00c9 |
| --- | --- | --- |
| Crash | 51.4, 49.8, 50.7 | 58.6, 63.5, 53.0 |
| Lost node | 649, 646, 689 | 667, 628, 648 |
| Lost coordinator | 685, 672, 679 | 713, 683, 666 |
| Publish | 24.3, 23.2, 23.1 | 31.1, 28.4, 26.8 |
| 'Latest', 40,000 readers | 41.3, 41.7, 40.6 | 51.7, 54.2, 45.3 |
| `rack-loss.toml`: rebuilt | 668, 659, 680 | 894, 703, 697 |
| `lookup-storm.toml`: answered, median | 55.9, 51.8, 48.5 | 48.5, 48.8, 49.2 |
| CPU time of the whole run, s | 792, 790, 757 | 907, 894, 853 |

A crash, a publish and 'latest' took 2 to 5 ms longer in the quiet turn, and 5 to 14 ms in the others. Every scenario passed.

# The figures of 0.3

[docs/performance.md](../docs/performance.md) mixed figures from several commits and two releases. We timed commit 8099721 on
two quiet 32-core machines, one after the other, and kept the comparisons and the replaced figures here.

## Beside f5c6c0a

The two builds took turns. Times are the median and the worst, in ms.

| Case | Samples | f5c6c0a | 8099721 | Ratio of medians |
| --- | --- | --- | --- | --- |
| `crash` | 60 | 55.2, 72.0 | 50.8, **83.3** | 0.92 |
| `crash-wait` | 60 | 55.8, 63.8 | **60.9, 65.3** | **1.09** |
| `crash` with offers | 60 | | 32.1, 39.4 | 0.58 |
| `crash-wait` with offers | 60 | | 31.7, 37.7 | 0.57 |
| `crash` on ext4 | 21 | 358, 424 | 198, 234 | 0.55 |
| `silent-node` | 30 | 1,039, 1,082 | 680, 727 | 0.65 |
| `coordinator` | 10 old, 15 new | 1,288, 1,316 | 724, 802 | 0.56 |

Lost nodes, the real disk and offers gained much. The plain crash gained little and its worst round is slower, and
`crash-wait` lost 5 ms. We did not look for the cause. Nor did we for the tail of `hundred-nodes`, where at least two
losses of 100 took 300 ms more than the median.

## Blackouts

They are still slower than at 1708c9d. These runs did not alternate with that commit, and the cause is not known.

| Scenario | 1708c9d | 1a826de | 8099721 |
| --- | --- | --- | --- |
| `empty-folders` | 1.6 to 1.7 s | 2.2 to 2.3 s | 2.54, 2.36 and 2.28 s |
| `loaded-blackout` | 1.8 to 2.05 s | 2.1 to 2.7 s | 2.46, 2.34 and 2.51 s |
| `flooded-blackout` | | 10.5 to 10.8 s in three runs, which fail; 122 peers | 8.06 s in one run; 93 peers |

One pass after three failures does not show that a flood can no longer break the 10 s.

## Memory of the widest job

The largest daemon of `wide-launch` had 19.8 MiB. In four earlier runs on a shared machine it had 16.5, 17.7, 18.7 and 21.9, and
start-up took 8.0 to 11.3 s on 7 to 16 cores.

## What went wrong

- The second machine's host turned busy. It waited for its cores for 17% of the time that it used them during `idle`, `growth`,
  `many-sets`, `busy-sets`, `heal` and `flood`, and for 14% during `publish`, `latest` and `latest-all`. `growth` took 100 ms against 69 to 76
  before, and start-up with 1,000 sets 5.8 s against 3.5. We can't tell the host's share from the code's, and had no time to run them again.
- `peak` and `stuttering` passed, but we kept only `rebuilt_ms`. That counts from a burst's last strike, which there is often a
  stall. The figure to keep is `repaired_ms`. The page has their older figures.
- `bench/month/run` did not fit in the time.

## Figures that were replaced

These tables stood in docs/performance.md at 1708c9d, which has their methods.

### Lost nodes

| Name | Case | Goal | Measured | Met |
| --- | --- | --- | --- | --- |
| `hundred-nodes` | A node loses power, 100 times | median 600, p99 700; 1 version | median 686, p99 732, worst 965; 1 version | **No** |
| `silent-node` | The same, ten times; four runs | the same | medians 668 to 680, worst 741; 1 version | **No** |
| `short-ride` | 100 times, with a ride-through of 150 ms; two runs | p99 350 | medians 337 and 328, p99 612 and 645, worst 675 | **No** |
| `coordinator` | The coordinator loses power, five times; three runs | 30 more than any node | median 677, worst 713; 1 version | Yes |
| `known-dead` | `pset dead` follows the loss at once, five times | 150 | median 141, worst 158 | In the median |
| `known-dead` | Daemon and processes are killed, and the kernel lives; five times | 700 | median 714, worst 728 | **No** |
| `rack` | A rack loses power over 2 s, and relays die in mid-agreement; three times, from the last death | 700; 2 versions | 698 to 700; 2 versions | Just |
| `cabinet` | The same for 128 nodes that include the coordinator; two runs | the same | 1,144 and 1,183; 1 version | **No** |
| `stuttering` | Five nodes, while each coordinator stalls for 0.45 s of every second | 1,200 | median 1,145, worst 1,434 | In the median |

### Under load

| Name | Case | Goal | Measured, ms | Met |
| --- | --- | --- | --- | --- |
| `peak` | A process crashes, at 41,000 reads a second, with 1% loss and nodes that stall for 0.2 s | none | median of five 348, worst 527 | |
| `peak` | A node loses power there | 700 more than the crash | median of five 1,061, worst 1,150; the coordinator 1,001 | **No**, by 13 ms in the median |
| `flood` | A node loses power while 1,500 changes a second are offered to 600 sets; two runs | twice the unloaded 653 to 682 | 692 to 865 in six | Yes |
| `flood` | The same, 1 s after the flood's end | as unloaded | 642 and 744 | In one run |

| Name | Nodes | Changes a second | Repair, ms: best, median and worst of the twenty | New node | Memory |
| --- | --- | --- | --- | --- | --- |
| `many-sets` | 2,500 | 20 | 71, 84, **454** | 0.13 s | 9.8 MiB |
| `many-versions` | 125 | 2,000 | 10, 13, **35** | 0.49 s | 7.7 MiB |

### Cuts and blackouts

| Name | Case | Goal | Measured | Met |
| --- | --- | --- | --- | --- |
| `heal` | A 30% cut of 8 s heals, until all hold the current view | 2 s | 1.12 s; 2 versions | Yes |
| `empty-folders` | All lose power, and a tenth come back with empty folders; from the last start, two runs | 1.2 s | 1.77 and 1.80 s | **No** |
| `../hard/blackout` | All lose power twice, under 250 changes and 10,000 reads a second; from the last start, three runs | 10 s | 1.7 to 2.3 s; 4 or 5 versions | Yes |
| `loaded-blackout` | All lose power once, and the load goes on for 12 s after the restart; three runs | 10 s | 3.6, 7.6 and 7.9 s; 4 to 9 versions | Yes |

### Start-up

| Layout | Time |
| --- | --- |
| Blocks or stripes, over 30 runs | 1.7 to 2.5 s |
| Random | 2.6 s |
| With 1,000 more sets (`many-sets`) | 3.5 s |

### An idle job

| Figure | Goal | Measured | Met |
| --- | --- | --- | --- |
| CPU, as a share of a core | median under 0.1% | median 0.071 to 0.076%; the busiest daemon 1.4% | Yes |
| The same with `node_timeout_s = 0.3`, a ride-through of 150 ms; one run | no more than the default | median 0.112% | **No** |
| Memory (PSS) | 20 MiB | 6.3 MiB at most | Yes |
| Peers | 100 | 35 at most | Yes |

### Growth

| Name | Daemons | Processes | Crash until rebuilt, ms | Storm, ms | Busiest daemon's messages in a storm |
| --- | --- | --- | --- | --- | --- |
| `growth`, `--nodes 250` | 270 | 4,320 | 11, 12 | 6, 9 | 71, 101 |
| `growth`, three runs | 2,550 | 40,800 | 69 to 76, 86 | 45 to 46, 54 | 163 to 166, 216 |
| `growth-striped` | 2,550 | 40,800 | 71, 75 | 43, 52 | 157, 187 |
| `growth-random`, 100 crashes | 2,550 | 40,800 | 79, 87 | 45, 54 | 169, 191 |
| `growth-wide`, 128 a node | 320 | 40,960 | 23, 29 | 13, 15 | 106, 178 |

### Beside etcd and ZooKeeper, release 0.1.0: memory disks, then the real disk

| Case | pset | etcd | ZooKeeper | Goal | Met |
| --- | --- | --- | --- | --- | --- |
| A crash, until all have rebuilt | 59, 86 | 61, 88 | 102, 198 | half of the better peer; p99 within twice the median | **No**: level with etcd. The p99 is met |
| A publish, until every node has it | 24, 35 | 10, 12 | 10, 16 | none | |
| 'Latest', one reader a node | 31, 50 | 31, 107 | 16, 25 | none | |
| 'Latest', 40,000 readers | 37, 51 | 709, 1,887 | 181, 250 | half of etcd with one reader a node; a fifth of ZooKeeper with 40,000 | **No**: 1.2 times etcd, and 0.204 of ZooKeeper |
| A silent leader, until a change commits (6 rounds) | 416, 441 | 1,223, 1,410 | 10,454, 10,981 | half of etcd | Yes, by default timeouts of 0.4, 1 and 10 s |

| Case | pset | etcd | ZooKeeper |
| --- | --- | --- | --- |
| A crash | 380, 430 | 81, 108 | 53, 57 |
| A publish | 192, 236 | 12, 16 | 9, 11 |
| 'Latest', one reader a node | 35, 39 | 39, 86 | 20, 23 |
| 'Latest', 40,000 readers | 37, 43 | 538, 816 | 187, 219 |
| A silent leader (one round) | 922 | 1,156 | 10,761 |

On the branch that became 154711b, `cabinet` took 1,284 ms, `reboot` 153 in the median, and `coordinator` 756.

In `pset-sim --growth`, release 0.1.0 took 12.7, 14.0 and 14.4 simulated ms for a crash among 250, 2,500 and 10,000 daemons, with 135, 207 and 280
messages at the busiest. About 8 ms of that was a timer for gathering arrivals.

# Figures from before 0.5.0

This was the performance page until 0.5.0. Most of it was measured on release 0.3.0, and many of its
cases have not been run since. [Performance](../docs/performance.md) has today's figures.

Full size is 2,500 nodes of 16 processes, and every daemon votes and syncs. Each run had a virtual
machine to itself, with 32 AMD EPYC cores, 125 GiB and Linux 6.18. Disks are in memory unless stated.
All daemons and processes share those cores, so anything that wakes every node costs tens of
milliseconds here. [Real machines](../docs/real-machines.md) says what is known beyond one machine.

Figures are from one run of commit 8099721, of release 0.3.0, unless stated. The machine waited for its cores for at most
4% of the time that it used them. In the runs marked † it waited for 14 to 17%, which can add half to a time.
No run gave a wrong answer or evicted a live process.

A name such as `rack` means `build/bin/pset-drill run scenarios/speed/rack.toml`.

## Beside etcd and ZooKeeper

`./dev bench --systems pset,offers,floor,etcd,zookeeper --cases crash,crash-wait --passes 3 --rounds 20`;
[bench/README.md](../bench/README.md) defines the cases. The systems take turns. Times are in ms, from a
crash until all have rebuilt: the median of 60 rounds, and the worst, which at that count is also the p99.

| System | Median | Worst |
| --- | --- | --- |
| pset | 51 | 83 |
| pset, with processes asleep in `pset_wait` | 61 | 65 |
| pset with [standing offers](../docs/api.md#standing-offers), whose meeting promises less | 32 | 39 |
| etcd | 72 | 102 |
| ZooKeeper | 53 | 71 |
| The floor: a bare tree that takes pset's steps | 23 | 31 |

pset is level with ZooKeeper, so it **misses** its goal of half the better peer's time, and so do offers, at 0.61.
It takes [2.2 times the floor](distance-to-the-floor.md), which **misses** the goal of 1.5. Its p99 is within twice its median.

On the real disk (`--dir /var/tmp`, ext4) 2,500 daemons sync to one device. A crash then takes 198 ms in the
median of 21 rounds, and 234 at worst. The goal of half the time of commit f5c6c0a is **missed**, at 0.55.

The other cases had one pass. Figures are the median and the worst, in ms.

| Case | Rounds | pset | etcd | ZooKeeper |
| --- | --- | --- | --- | --- |
| A publish, until every node has it † | 15 | 29, 41 | 12, 14 | 11, 16 |
| 'Latest', one reader a node † | 15 | 39, 54 | 41, 121 | 23, 31 |
| 'Latest', 40,000 readers † | 8 | 59, 91 | 886, 1,703 | 210, 288 |

## Lost nodes

Times are in ms, from the death until the slowest process has rebuilt. Unless the node is known to be dead, they
include the ride-through of 500 ms, so that a cut of that length evicts nobody.

| Name | Case | Goal | Measured | Met |
| --- | --- | --- | --- | --- |
| `hundred-nodes` | A node loses power, 100 times | median 600, p99 700; 1 version | median 690, p99 994, worst 997; 1 version | **No** |
| `silent-node` | The same, ten times; three runs of commit 39256a4, two of them † | the same | medians 715 to 743, worst 819 | **No** |
| `short-ride` | 100 times, with a ride-through of 150 ms | p99 350 | median 328, p99 399, worst 406; 1 version | **No** |
| `coordinator` | The coordinator loses power, five times; three runs | 30 more than any node | median 724, worst 802; 1 version | **No**: 44 more |
| `known-dead` | `pset dead` follows the loss at once, five times | 150 | median 150, worst 162 | In the median |
| `known-dead` | Daemon and processes are killed, and the kernel lives; five times | 700 | median 690, worst 709 | In the median |
| `reboot` | A node is back at once with a new boot id; five times, from its daemon's start | 150 | median 117, worst 129 | Yes |
| `rack` | A rack loses power over 2 s, and relays die in mid-agreement; three times, from the last death | 700; 2 versions | 689 to 692; 2 versions | Yes |
| `cabinet` | The same for 128 nodes that include the coordinator, once | the same | 722; 2 versions | **No** |
| `stuttering` | Five nodes, while each coordinator stalls for 0.45 s of every second; on the branch that became commit 154711b | 1,200 | median 1,134, worst 1,414 | In the median |

In `stuttering` every stall costs an election. The first deaths of a rack or cabinet wait for the last.

## Under load

| Name | Case | Goal | Measured, ms | Met |
| --- | --- | --- | --- | --- |
| `peak` | A crash at 41,000 reads a second, with 1% loss, stalls of 0.2 s and [members that check](repair-at-peak.md) | p99 350 | medians 269 to 314, worst 733 | **No** |
| `peak` | A node loses power there, without checks; as of commit 1708c9d | 700 more than the crash | median of five 1,061, worst 1,150; the coordinator 1,001 | **No**, by 13 ms in the median |
| `flood` † | A node loses power while 1,500 changes a second are offered to 600 sets; three times | twice the unloaded 944 and 953 | 947 to 1,047 | Yes |
| `flood` † | The same, 1 s after the flood's end | as unloaded | 765 | Yes |

The flood caused no election, and no 'latest' was refused.

`many-sets` has 1,000 overlapping sets of 64, with Zipf-skewed changes, 'latest' calls and lookups. `busy-sets`
offers more changes. Each has ten crashes in quiet and ten under load; the table gives the median and the worst.

| Name | Changes offered a second | Repair in quiet, ms | Under load, ms | New node |
| --- | --- | --- | --- | --- |
| `many-sets` † | 20 | 116, 135 | 158, **271** | 0.18 s |
| `busy-sets` † | 500 | 140, 159 | 167, **581** | 0.80 s |

The goal of a repair within twice the unloaded median is **missed** in the worst cases. So is that of 500 changes a
second: at commit 1a826de, with `--nodes 1200`, `busy-sets` took 64 a second of the 240 offered.

## Cuts and blackouts

Blackouts are timed from the last daemon's start until all have rebuilt.

| Name | Case | Goal | Measured | Met |
| --- | --- | --- | --- | --- |
| `heal` † | A 30% cut of 8 s heals, until all hold the current view | 2 s | 1.21 s; 2 versions | Yes |
| `empty-folders` | All lose power, and a tenth come back with empty folders; three runs | 1.2 s | 2.3 to 2.5 s; 2 or 3 versions | **No** |
| `loaded-blackout` | All lose power, and come back under 250 changes and 10,000 reads a second; three runs | 10 s | 2.3 to 2.5 s; 2 or 3 versions; no refusal | Yes |
| `flooded-blackout` | The same under a flood of 10,000 changes and 400,000 reads a second; three runs of commit 9a0d9ae | 10 s | 8.0 to 9.8 s, but once the last view came after 10.7 s | In two runs |

A flood fills every core, and [breaks the 10 s](bugs/starved-restart-feeds-itself.md).

## Start-up

From the last daemon's first answer until all processes have met (`first_meeting_s` in the drill's
report). It includes `pset init` and launching the processes.

| Job | Time | Within the goal of 5 s |
| --- | --- | --- |
| Full size, in 21 runs without a † | 1.6 to 2.5 s | Yes |
| 2,500 nodes of 128 processes (`wide-launch`) | 3.5 s | Yes |
| With 1,000 more sets (`many-sets` and `busy-sets`) † | 5.8 and 7.4 s | **No** |

Every daemon applies every node's record, so on one machine this time is CPU.

## An idle job

`pset-drill run scenarios/idle.toml` †

| Figure | Goal | Measured | Met |
| --- | --- | --- | --- |
| CPU, as a share of a core | median under 0.1% | median 0.072%; the busiest daemon 1.3% | Yes |
| The same with `node_timeout_s = 0.3`, a ride-through of 150 ms; as of commit 1708c9d | no more than the default | median 0.112% | **No** |
| Memory (PSS) | 20 MiB | 5.2 MiB at most | Yes |
| Peers | 100 | 32 at most | Yes |

Peers are the peak since a daemon's start. With lost nodes it was 47 at most, in `heal` and the blackouts 100, and in
`busy-sets` **105**. Memory was 10.2 MiB at most in the other runs at full size. In `wide-launch` it was 19.8 MiB,
and [one run on a shared machine](figures-of-0.3.md#memory-of-the-widest-job) went over the goal.

## Growth

`growth` † has twenty crashes, then ten storms in which every process asks for the latest view. The drill's
processes also record each call, so they are slower than the benchmark's.

| Figure | Median | Worst |
| --- | --- | --- |
| Crash until rebuilt | 100 ms | 150 ms |
| Storm | 69 ms | 150 ms |
| Busiest daemon's messages in a storm | 240 | 341 |

The goal of under 200 messages, sent and received with routine beats included, is **missed**. Time here grows with
the number of daemons on each core, not with the tree's depth.

A list of over 1,024 runs is logged whole only when it is created. Later versions each repeat a short
part of it, so an old version is read from about 1,000 entries at most.

An idle leaf sends and receives about 2,000 bytes a second, without frames, at 250 to 10,000 nodes (`pset-sim --replace 0 --nodes N`).

## The tree's depth

`pset-sim --growth --nodes N` shows depth alone. It has one process a node, links of 50 to 100 µs and
syncs of 0.5 to 2 ms, and charges nothing for CPU. These figures are of commit da7b85c.

| Daemons | Crash until rebuilt | Busiest daemon's messages | Storm | Busiest daemon's messages |
| --- | --- | --- | --- | --- |
| 250 | 3.0 ms | 86 | 1.9 ms | 128 |
| 2,500 | 3.8 ms | 137 | 3.3 ms | 252 |
| 10,000 | 4.3 ms | 183 | 4.9 ms | 396 |

Time follows the depth. The message count is **not flat**: it doubles or triples for 40 times the
daemons.

## Beside a barrier loop

`bench/barrier/run --turns 8` runs a 16-thread barrier loop with 20 µs of work beside an idle daemon
and its 16 processes. The goal is at most 0.3% slower. These are three runs of commit 373e57f.

| Beside | Slower by | Met |
| --- | --- | --- |
| A leaf | less than the noise | Yes |
| A coordinator, which stands for a relay | medians of 0.5 to 1.0% | **No** |

About one daemon in ten is a relay, so a job whose barrier spans all nodes should expect the last line
or worse. Such a barrier was not measured.

## Single calls

`bench/calls/run` times one process that is its set's only member, on three daemons. These are medians
of 25 batches, from release 0.1.0. The goals are a few loads for `check`, and about a hash look-up for `lookup`.

| Call | C | Fortran | Python |
| --- | --- | --- | --- |
| `check` | 19 ns | 20 ns | 0.9 µs |
| `lookup` of the current version, and freeing it | 113 ns | 199 ns | 3.6 µs |
| `rebuild` | 0.47 ms | 0.38 ms | 0.50 ms |

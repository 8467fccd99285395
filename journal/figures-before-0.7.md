# Figures before 0.7.0

These sections left [Performance](../docs/performance.md) at release 0.7.0, because their tables were measured on earlier releases.
A few rows of "Other parts" were added while 0.7.0 was built.

Full size is 2,500 nodes of 16 processes. Unless stated, each run had a virtual machine to itself, with 32 AMD EPYC cores,
Linux 6.18 and disks in memory, and the host stole at most 5% of its CPU. No run gave a wrong answer or a false eviction.
Times are in ms unless stated. A range spans three runs, and brackets hold the worst sample of all.
A name such as `tail/node-idle` means `bench/scenarios scenarios/tail/node-idle.toml`. [bench/README.md](../bench/README.md) defines the other commands.

## Beside etcd and ZooKeeper

`bench/run --cases crash --passes 1`: medians from a crash until all have rebuilt, at full size. The systems take turns.

| System | Idle, `--rounds 20`, commit 84c781e | `--loss 1 --rounds 8`, commit a5607aa |
| --- | --- | --- |
| pset | 62–68 (105) | 102–107 (139) |
| etcd | 72–79 (102) | 488–689 (927) |
| ZooKeeper | 50–56 (75) | 681–684 (1,121) |
| The floor: a bare tree that takes pset's steps | 22–23 (31) | |

Idle, pset **misses every goal**. It is slower than ZooKeeper, and takes 2.9 times the floor,
against a goal of 1.5. At 1% packet loss it meets its goal of a quarter of the better peer's time.

At commit f04cd7e a crash in one set of all nodes takes 67–73, beside 66–70 for 0.6.0 on a quiet host, both under `perf`. [The journal](where-the-time-goes.md) shows where that time goes.

## Repairs under loss and at peak

These are medians from each death until the slowest process has rebuilt, at full size on loopback, without the ARP wait. The drill's processes record every call, so they are
slower than the benchmark's. *Peak* is 41,000 reads a second, 1% loss, and nodes that stall for 0.2 s. Each row is one run of commit 05d60f4.

| Scenario | Faults | Median | Worst | Goal |
| --- | --- | --- | --- | --- |
| `tail/crash-idle` | 12 | 84 | 98 | |
| `tail/two-crashes` | 10 | 87 | 146 | 1.5 × idle: met in the median |
| `tail/crash-peak` | 200 | 287 | 500 | A p99 of 368: **missed**, at 483 |
| `tail/node-peak` | 15 | 1,077 | 1,580 | A p99 of 900: **missed** |

At commit 84c781e, `tail/crash-loss` took 143–160 (177) at 1% loss, which **misses** the goal of 1.5 times the idle time.

## Rates

`taskset -c 0-7 bench/rates/run --passes 1`, commit a5607aa: calls a second on 8 cores, in two or three runs.

| Call | Nodes | pset | etcd | Goal | Repair under this load, × idle |
| --- | --- | --- | --- | --- | --- |
| 'Latest' | 5 | 9,900–10,300 | 4,400–5,200 | etcd's: met | 0.7–0.8 |
| | 50 | 23,700–25,500 | 18,300–20,400 | met | 0.8 |
| | 600 | 32,900–35,300 | 43,000–49,900 | **missed** | 1.23–**1.30** |
| Change | 5 | 19,700–19,800 | 5,900 | 1.5 × etcd's: met | 1.97–**2.11** |
| | 50 | 7,100–8,400 | 5,300, in one run | **missed** | **2.02–2.68** |
| | 600 | 573–681 | 4,300 | 550: met | 1.48–**2.26** |

The goals for repairs are 1.25 under reads, and 2 under changes. Three of etcd's runs of changes gave no figure; at least two ended in "too many requests".

## Larger and older jobs

The scenarios play a lost rack, lookup storms and a sleeper at peak. Each passed three runs of commit 9a0d9ae with no refusal or election.

| Scenario | Start, s | A crash | A storm | A rack over 2 s: its slowest repair |
| --- | --- | --- | --- | --- |
| `scale/2048x128` | 3.3–3.9 | 386–419 | 444–504 | 2,410–3,592 |
| `scale/5000x12` | 11.8–16.8 | 581–909 | 567–1,077 | 4,686–5,362 |

The goal of starting in half of 0.4.0's time, which was 15 to 22 s at 5,000 nodes, is **missed**. A job of full size starts in 3.8 to 5.1 s.

`bench/month/run --nodes 2500 --processes 16 --sets 4 --losses 2880 --at-once 32 --meetings 6000 --versions 30000` compresses a month of faults.
In one run of commit 6e4e2a1 every version was read back right.

| Median | First day | Last day | Goal: 1.5 × |
| --- | --- | --- | --- |
| Repair | 148 | 174 | met |
| A daemon's restart | 20 | 35 | **missed** |
| Its memory, MiB | 2.2 (9.3) | 6.5 (38) | **missed** |

## Cuts and blackouts

In `speed/flooded-blackout` all nodes come back from a power cut under 10,000 changes and 400,000 reads a second.
At commit 9a0d9ae all had rebuilt after 8.0 to 9.8 s. One run of three **missed** the goal of 10 s, since the last view came after 10.7 s.

## Launched worlds

`tests/mpi/recovery-times --rounds 2` times a killed rank until the first collective of 16 ranks. At commit 34f6882 that took 61–84 (89) with the MPI library,
160–164 with a restart, and 1,593–1,626 with ULFM's shrink and spawn under `mpirun`.

In `tests/mpi/keep-times --jobs 1 --rounds 1` at that commit, a seal of 32 MiB took 0.8–0.9 (3.9). The rest has one sample a run. A copy filled 79 to 91% of 1 Gbit/s,
and a fetch 96%. A repair took 44–50 during a copy, and 40–42 without, which meets the goal of 1.25 times.
A node's `/dev/shm` held **4.13** checkpoints, MPI's files included, against a goal of 4.

`bench/world/run --node-timeout 5s --process-timeout 30s --election-timeout 2s --faults rank silent rack` has 40,000 stand-in ranks, so 1,250 on each core.
This is one run of commit bbf1ad5, in seconds.

| Fault | New version | All have met | Last `main` | All have addresses |
| --- | --- | --- | --- | --- |
| None: the start | 42 | 42 | 53 | 78 |
| A killed rank | 0.006 | 2.4 | 7.3 | 33 |
| A silent node | 2.8 | 5.5 | 10 | 32 |
| A rack, with one election | 3.3 | 4.9 | 12 | 39 |

## Other parts

These were measured when each part was built, mostly on shared cores. [The journal](figures-of-the-parts.md) has the methods and whole tables.

| Command | Case | Result |
| --- | --- | --- |
| `tests/mpi/launch-trials` | Four MPI libraries, and LAMMPS | 275 of 275 runs pass |
| `tests/mpi/in-place-trials` | The MPI library, 8 ranks | 506 of 506 faults survived |
| `tests/mpi/peers.py` | What a rebuild costs a survivor there | 0.08 MB |
| `tests/mpi/keep-trials` | Checkpoints in memory, 500 faults | No wrong word or needless loss |
| `tests/mpi/ensemble-storms` | 50 worlds on 33 nodes with `--keep`, 12 storms a run | 3 of 3 runs pass |
| `tests/mpi/fault-share` | Time lost to checkpoints and a fault every 45 s | 7 to 9% with `--keep`; 17 to 23% with a simulated disk |
| `bench/fence/run` | 2,500 nodes: a barrier; Open MPI 5's addresses | 58; 870 ms |
| | PMIx's maps of 40,000 ranks | Up to 228 MB a node, and 1.2 s in `MPI_Init` |
| `bench/month/restart` | 2,500 nodes after 50,000 crashes | 38 MiB of files; a restart in 107 ms |

## Not measured

Not run at full size since 0.4.0: real disks, an idle job's cost, cuts that heal, `speed/flood`, bursts of loss, a p99 under loss alone, `tail/second-node` and `tail/disjoint-sets`.
Nor were `bench/calls`, `bench/barrier` and `bench/world/start`. [Older figures](figures-before-0.5.md) exist for most.

# The figures of pset's parts

Each part's page once ended with its own measurements, which aged unseen. Now
[figures-before-0.7](figures-before-0.7.md#other-parts) has the headlines, and this file the whole tables and their methods.
Each was measured when its part was built, and not again for release 0.5.0.

## The fence

`bench/fence/run` gives every node a daemon and a stand-in for a launcher of 16 ranks. It times a
fence until the slowest node has the result, against two floors on the same tree over bare TCP:
*moved* forgets the bytes, and *kept* puts them in new memory. The sizes are what each library needs
at 2,500 nodes. These are medians of 3 rounds, on one AMD EPYC machine. The run of 2,500 nodes had all 32 cores; the
other shared them, and is noisy.

| Library | MB a node | 2,500 nodes: fence, ms | ÷ moved | ÷ kept | 24 nodes, 4 Gbit/s in all: fence, ms | ÷ moved |
| --- | --- | --- | --- | --- | --- | --- |
| A barrier | 0 | 58 | 3.0 | 3.1 | 4.5 | 3.1 |
| MPICH 4.3 | 0.55 | 211 | 2.0 | 1.8 | 30 | 1.16 |
| Open MPI 4.1 | 1.5 | 400 | 1.6 | 1.4 | 78 | 1.07 |
| Open MPI 5 | 3.6 | 870 | 1.45 | 1.4 | 187 | 1.03 |
| MPICH 4.0 | 6.3 | 1,501 | 1.85 | 1.3 | 327 | 1.01 |
| MPICH 5 on UCX | 12 | 2,669 | 1.85 | 1.4 | 609 | 1.03 |

The goal of twice *moved* is met for each library's size, and missed for a bare barrier. Where the network is the limit, a
fence costs what its bytes cost. On loopback the cores are the limit: new pages for the result cost as much as TCP does, and
authentication two thirds as much. On cores that other work shares, the largest fence has taken three times *moved*.

Neither run had an election or a needless eviction. At full size every launcher knew of a dead node after 677 ms when the
job was idle, and after 686 ms when it died in the middle of the largest fence.
A process's crash makes no node late, so a fence does not yield to that repair. With 300 nodes on 4
cores it took 75 to 99 ms in mid-fence, and 43 to 51 when idle.

```sh
bench/fence/run --rounds 3
unshare --net sh -c 'ip link set lo up &&
    tc qdisc add dev lo root tbf rate 4gbit burst 1mb latency 50ms &&
    bench/fence/run --nodes 24 --rounds 3 --full-results'
```

## Dear changes

One death among
262,144 processes takes 0.5 ms (`bench-repairs`). The table gives milliseconds of CPU for 40,000 processes, from
`bench-changes` on a busy 32-core virtual machine.

| Change | Plan | Apply |
| --- | --- | --- |
| Delete 4,096 of 16,384 sets, 1,024 of them unions of 16 | 16 | 7 |
| Create 4,096 sets of 1,700, near the most work that a change may take | 150 | 3 |
| One death, with 200 shuffled sets of the whole job | 37 | 2 |
| 4,000 deaths at once with those sets. That is longer than the election timeout, so it may [cost an election](../docs/protocol.md#time) | 680 | 190 |

## What age costs

The sizes of a meeting, a publish and a commit in [Limits](../docs/limits.md#what-age-costs) are the files' growth over 1,000 calls or more, one to a round.

`bench/month/restart` writes the log of 2,500 nodes of 16 processes, and runs one of its daemons. These are the
least and the most of five, on tmpfs and a busy 32-core virtual machine.

| | A new job | After 5,000,000 meetings, and 100,000 versions from 50,000 crashes |
| --- | --- | --- |
| Log; archive | 1.3 MiB; none | 4.0 MiB; 34 MiB |
| A restart, until a process has the view | 16 to 21 ms | 84 to 107 ms |
| A daemon's memory | 2.9 MiB | 12.6 MiB |

The crashes have made the state itself larger: they break the lists into tens of thousands of runs, and each dead process keeps a record.
The same log from an earlier release is 322 MiB. Its first start took 5 to 26 s, which is longer than the process timeout.

`bench/month/run --nodes 10 --losses 100 --meetings 1000000 --versions 20000` replaces 100 nodes, under meetings
on 32 sets. These are medians, on the same machine.

| Meetings | Versions | Memory | Repair | Restart | Largest log | Largest archive |
| --- | --- | --- | --- | --- | --- | --- |
| 320 | 32 | 0.3 MiB | 5.8 ms | 7 ms | 25 KiB | none |
| 100,000 | 2,000 | 2.7 MiB | 6.2 ms | 12 ms | 775 KiB | 109 KiB |
| 500,000 | 10,000 | 1.8 MiB | 6.4 ms | 14 ms | 664 KiB | 589 KiB |
| 1,000,000 | 20,000 | 2.6 MiB | 5.9 ms | 12 ms | 684 KiB | 1,192 KiB |

## The MPI library

On three cores of a busy machine, with pretend nodes that each have their own network. A fault is survived if every rank goes on
from a checkpoint in memory with every word right, and no other node's ranks are replaced, but for one end of a broken link.

`tests/mpi/in-place-trials --runs 23 --at-once 3 --first-seed 101` survived 506 of 506 faults with 8 ranks: kills, freezes, silent and sleeping nodes, late spares, reboots,
cuts that heal, broken links, the coordinator's node, and a second loss during the repair.

| `tests/mpi/recovery-times --rounds 5`, 16 ranks: ms to the last rank's first collective, median and worst | Killed rank | Silent node |
| --- | --- | --- |
| The library | 71, 122 | 801, 900 |
| The restarting launcher | 431, 451 | 2,046, 2,070 |
| ULFM's shrink and spawn under `mpirun`, on one node | 1,672, 1,682 | |

`tests/mpi/trials` kills ranks inside creations, derivations and long messages. A freeze during creation was not measured.

## The launcher's trials

The runs take [the faults](../docs/mpi.md#trials) by turns, on one busy 32-core virtual machine with the default timeouts. A
preloaded library makes waiting ranks sleep, since they share cores.

| Program | MPI | `PROGRAM` | Passed |
| --- | --- | --- | --- |
| `examples/coupled` | Debian's MPICH 4.0.2 | `mpif90.mpich` | 55 of 55 |
| | Debian's Open MPI 4.1.4 | `mpif90.openmpi` | 55 of 55 |
| | conda-forge's MPICH 5.0.2, with its `gfortran_linux-64` | its `bin/mpif90` | 55 of 55 |
| | conda-forge's Open MPI 5.0.11 | `.deps/mpi/bin/mpif90` | 55 of 55 |
| Debian's LAMMPS of January 2022: 864 atoms, compared by position and velocity | Debian's Open MPI 4.1.4 | `lmp` | 55 of 55 |

## The simulator

All of `pset-sim --seeds 17000001-17100000` pass, and 1,484 end early. On a busy 32-core machine a seed took 74 ms
of CPU and had 16 faults and 43 commits, on average; 1.2% had over 100 daemons.

Hiccups alone, about 16 in 6 s on nine daemons, give no false eviction in 30,000 seeds:

```sh
pset-sim --seeds 1-30000 --nodes 9 --faults "cut briefly" "lie to probes" "lose a fifth" "restart at once" starve stall
```

[The earlier page](figures-before-0.5.md#the-trees-depth) has the results of `pset-sim --growth`.

## A restart beside `srun` and `mpiexec`

`bench/restart/run`, as root, silences one of four busy nodes in the [test cluster](../docs/cluster.md#what-has-been-tried). It times
the way from the verdict on that node until the last rank of the new world has left its first
`MPI_Allreduce`. In turn with that, it starts the same program afresh in an allocation that is already
there. These are medians of 5, in ms, with Debian's MPICH 4.0 and Open MPI 4.1 on one machine of 32 AMD
EPYC cores. Other work kept its load between 40 and 85, so compare the columns with each other.

| Library | Ranks | pset | Until `main` | In `MPI_Init` | `srun` | `srun`, same variables | `mpiexec` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MPICH | 16 | 83 | 36 | 48 | 678 | 206 | 640 |
| MPICH | 64 | 656 | 139 | 461 | 2,850 | 1,196 | 2,496 |
| Open MPI | 16 | 125 | 63 | 56 | 934 | 581 | 1,302 |
| Open MPI | 64 | 334 | 131 | 122 | 1,003 | 726 | 2,891 |

They leave out the 1.75 s or less for which a new world [waits after a node's loss](../docs/launch.md#faults-and-failures): add that to
the columns "pset" and "Until `main`". The time until `main` is pset's, with the loading of the program; `MPI_Init` includes pset's fences.
Much of the lead over `srun` comes from [variables](../docs/launch.md) with which the launcher shortens
`MPI_Init`, and which `srun` can be given too. A node with a GPU or an RDMA device gets fewer of them,
or none.

## Looking up hosts

A daemon takes 1.3 s to look up 2,550 hosts in an `/etc/hosts` of 5,100 lines.

## Commands

Wall time of each whole command, on a live job of 40,800 processes. One run each, on one 32-core
machine that other work shared, with the daemons on memory disks.

| Command | 2,550 daemons, 3 sets | 60 daemons, 1,003 sets, 100,000 versions |
| --- | --- | --- |
| `status` | 43 ms | 18 ms |
| `ls` | 77 ms | 20 ms |
| `get coupled` (40,000 ranks) | 68 ms | 18 ms |
| `get coupled --long` | 291 ms | 153 ms |
| `publish replace ocean 5 spare` | 108 ms | 16 ms |
| `drain 7` | 80 ms | 16 ms |
| `log` | 52 ms | 425 ms |
| `log ocean` | 44 ms | 101 ms |
| `diff ocean@1` | 48 ms | 92 ms |
| `report` | 71 ms | 117 ms |
| `up` | 4 s and 16 s, in two runs | 86 ms |
| `down` | 2.6 s | 1.6 s |

## Checkpoints in memory

`tests/mpi/keep-times --jobs 2`: 8 ranks of 32 MiB on pretend nodes with links of 1 Gbit/s, all on 3 cores of a busy 2.8 GHz Xeon.

| | Median | Worst | Samples |
| --- | --- | --- | --- |
| A seal | 1.3 ms | 27 ms | 160 |
| A copy, as a share of the link's rate | 90% | 77% | 6 |
| A fetch | 95% | 94% | 2 |
| From a rank's death to the next world, when idle | 81 ms | 112 ms | 6 |
| The same during a copy | 79 ms | 117 ms | 6 |
| A node's `/dev/shm`, MPI's files included, in checkpoints | 4.13 | 4.13 | 6 |

`tests/mpi/fault-share --rounds 2`: in three minutes' work with a fault every 45 s, faults and checkpoints took 7 to 9% of the run with `--keep`,
and 7% with the MPI library too. With a simulated disk that takes 1 s for a checkpoint, they took 17 to 23%.

`tests/mpi/keep-trials MPICC` checks every word through faults in each phase; its `--help` lists them. 500 faults gave no wrong
word and no needless loss: 250 on MPICH 4.0, 80 on Open MPI 4.1 and 170 on Open MPI 5. Copies need a core: beside seven such jobs, one reached 26% of the link.

## PMIx's maps at 40,000 ranks

These are for one node's 16 ranks in a world of 40,000, without other nodes' addresses; one run each.

| Ranks' library | Maps | Describing the world, and then `MPI_Init` | Server | Each rank | `/dev/shm` |
| --- | --- | --- | --- | --- | --- |
| Open MPI 5.0, named directly | no | 0.003 s, 0.10 s | 12 MB | 17 MB | 2 MB |
| Open MPI 5.0, behind a script | yes | 0.25 s, 1.2 s | 114 MB | 89 MB | 1 MB |
| Open MPI 4.1 | yes | 0.24 s, 1.2 s | 228 MB | 20 MB | 14 MB |

## The drill's long runs

The files in `scenarios/long/` have 102 nodes and 1,632 processes.
These figures are from 4 shared cores of an AMD EPYC, with memory disks.

| File | Faults | Result |
| --- | --- | --- |
| `soak.toml` | 30 minutes of busy cores, 1% packet loss, and a half-second stall every 2 s | Nobody is evicted |
| `cut-minority.toml` | 30% of the nodes, with the coordinator, cut off for 5, 30 and 180 s | All hold the view 0.13 to 0.70 s after a heal |
| `cut-half.toml` | The same times, with two exact halves | 0.27 to 0.44 s |
| `cut-three-ways.toml` | The same times, with three equal sides | 0.23 to 0.56 s |

Inside those cuts, refusals come within 1.63 s, and exact versions are answered.

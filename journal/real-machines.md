# Real machines

Four requests for machines, of 17, 8, 5 and 4, were refused. The fifth, for 3, was granted, and we grew
that cluster to 20, 128, 256 and 1,000. The tools had been built and rehearsed on one machine meanwhile,
and ran unchanged. [The manual](../docs/real-machines.md) has the current figures.

## What they showed that one machine had not

Every full-size drill, in order:

| Machines | Scenario | Commit | Result |
| --- | --- | --- | --- |
| 128 | `faults` | before `dd946a1` | **Failed**: 39 false evictions during start-up |
| 128 | `recovery` | `dd946a1` | Passed; a crash took 291 ms |
| 128 | `faults` | about `c122669` | **Failed**: 64 processes of new nodes had no view after 10 s; 643 peers |
| 128 | `outside` | the same | **Failed**: 15.7 and 18.8 s to rebuild after the power cuts |
| 256 | `faults`, `outside` | about `8464a05` | Passed |
| 256 | `recovery` | `6b2ebbf` | Passed |
| 1,000 | `faults` | `6b2ebbf` | Passed |
| 128, a second cluster | `faults` | `1f93448` | Passed |
| 128 | `outside` | `1f93448` | **Failed**: 13.6 and 18.3 s to rebuild after the power cuts |

The fixes below came together with twice the machines, so the passes on 256 showed nothing about 128.
The second cluster came after the [work on launches](crowds.md), with machine time for one run of each.

**A starved daemon looks dead.** In the first run two machines' daemons were silent for 5 to 7 s while
their 320 processes started, and came back one by one. Busy loops on three machines gave the same
pattern. A relay forgets a wave after six beats, so a daemon that gets a slice every second can answer for ever
and never be heard. That cause is inferred: on one machine, 400 busy loops on a core made no absence with
or without a change.

| Option | Result |
| --- | --- |
| Run the daemon at nice -10 (`5b5fce3`) | 'Latest' for 40,000 took 105 and 91 ms against 53 and 61, and a crash 127 and 142 against 111 and 122. It needs privilege, too |
| Count every seat in a late reply as alive (`c122669`) | Worse: old bits went round and round, and verdicts on a cut came up to 4 s late |
| Count only the reply's sender (**kept**) | No such delay in the later runs |

**A straggler revived the dead.** The log showed twelve nodes "no longer absent" six seconds after their
power was cut. The detector took a wave's whole tally whenever it grew, so one late reply renewed all
the older ones. That could have blocked a restart. It now takes only the new bits.

**A power cut lost the tethers.** They were never synced, so each dead process cost the 5 s timeout:
6.2 and 7.1 s to rebuild with only 220 nodes. They are now synced in the background.

**The bottleneck is the slowest machine.** At 128 machines I blamed CPU, and expected 55 ms from 256. It
gave 113, against 96. Time stamps in every daemon showed two things. Commits took 13 to 67 ms while the
coordinator shared one core with the benchmark's barrier, and 13 to 19 ms on a four-core machine. And a
decision reached the median node in 6 ms but the last in 15 to 60, a different machine each time. No
tree helps a node that is itself stalled. With 2 or 3 nodes a core instead of 10, a repair took 52 ms,
and its worst 63.

| Tried for a crash, ms | Before | After |
| --- | --- | --- |
| Relays report at five syncs in eight, with the other changes of that hour; 128 machines | 124, 121 | 111, 122 |
| The same, 256 machines | 91 | 96 |
| Fan-out 50; fan-out 8 (both at nice -10) | 127, 142 | 141; 140 |

None of those made a measurable difference. What did, later, was to [keep neighbours together](tree.md#blocks-of-neighbours)
in the tree: 92 ms became 67 on 128 machines. So I had been wrong to blame only stalls; a good part was the
CPU that each message between machines costs. The peers' times moved too: ZooKeeper
took 118 ms on 128 machines, 128 and then 154 to 161 on 256, and 194 on 1,000. The etcd pass on 1,000 ran
into the time limit that our budget set.

**Clocks were worse than I had assumed.** With a guessed skew of 0.1 s, the independent check failed
`fresh_latest` and `everyone_arrived` on one machine. Measured, the clocks spanned 0.24 s. With each
offset taken out, the same record passed at 4 ms.

**A wrong fear.** Above 256 machines this network delays the first packet to a cold peer, and we keep no
standby links warm. I expected false evictions when relays died. There were none.

## The power cut on 128 machines

The second of the two cuts, in seconds from the restart:

| | |
| --- | --- |
| 0.7; 2.2 | The median daemon listens; the last one does |
| 8.2 | A coordinator is elected |
| 10.0 | The old processes are all out |
| 13.3 | Another coordinator is elected. The first notices 1.3 s later, so it had stalled |
| 19.1 | All have rebuilt |

Eight real machines with the same 20 nodes on each core took 1.2 to 2.4 s, and 6.8 s with emptied disks. So
most of the time grows with the job: every daemon stores and applies every process's record. My rehearsals
of 450 nodes had a fifth of that, which is why they passed and I expected this to.

`tools/drill/rehearse 120` with `--one-core-each --power-cut 3-8`, on the full job with a host for each
node, fails in the same way on 24 and 28 cores: 12.3 and 12.9 s. Each daemon used about 90 ms of CPU. A third
of it was page faults and writes to the log, mostly the first touch of fresh pages, and our largest function
had 5%. I saw nothing that would halve it, short of the packed attachments and snapshots that
[the blackout's notes](blackout.md#the-cpu) put off. With a node to a machine it is 90 ms in all.
That reading was mostly wrong; see [a total restart on busy machines](restart-under-load.md).

**A lost record looked like a false eviction.** In a trial on eight machines, the one that I destroyed had
made the scenario's publish. The log shows that the swapped-out process left to rejoin, and was not evicted.
I left the checker as it is, and packed the machine's record before destroying it.

## A drill with nobody in charge

A machine that steers the others would be lost to the very faults under test, so each plays its own
part by the clock. The one-machine drill chose victims by looking at the job. Now they are drawn from
the plan alone, and only what one machine can see by itself is left to it: whether it has the
coordinator, or a relay. The price is that a victim drawn from ocean may have become a spare by then.
In the first rehearsal a lone kill after a partition hit such a process, and made no version.

Wall clocks that agree within tens of milliseconds can't time a 50 ms recovery, so each machine
measures its clock by UDP pings and the report states the bound.

Outages are inferred from where a machine's record stops, not declared: nobody knows to the second
when an outside tool will strike, and a machine that is replaced comes back when it does.

## Wrong guesses

- **A slow heal that was the rig.** With 128 pretend machines as loopback addresses of one network
  namespace, evicted processes took up to 7.1 s to learn of it after a heal, close to the promised 10 s.
  I blamed the tree's mending and reported it. The fault's own record showed that the 128 nftables
  updates had queued up: the cut took 4.8 s to make and 8 s to lift. With a namespace for each, the same
  heal took 0.2 s. Hence `tools/drill/rehearse`.
- **Losing a machine's record costs more than its own calls.** I expected only its arrivals at meetings
  to be missing. Its proposals were missing too, so the checker took their swaps for evictions, and
  reported 71 violations in a run of ten nodes. The report now names such machines, and the manual the
  checks that are left out.
- **The audit read a sixth of the versions.** It counted the 64 scratch names, which it never reads,
  towards its sample. That showed as soon as the report printed versions seen beside versions read back.

## Faults from outside, on one machine

A power cut had only been imitated, by cutting files short. The rehearsal now gives each pretend machine
ext4 on a loop device and shuts it down without a flush. With syncs disabled, 270 daemons lost 44 MB and
the check failed under `catch_up`; ten daemons came back old, and it failed under `no_reuse` and seven
more. I had expected `no_loss`, but the lost versions were made again with other members.

For a slow disk, I weighed a cgroup's throttle, which differs between cgroup versions and sets a rate
where the scenario gives a time, and freezing the machine's file system, which blocks buffered writes
too. The image lies on a second file system instead, and that one is frozen: a write took under 0.1 ms,
and its sync 607 ms.

The first runs found two faults in the drill's own record, and none in pset:

- **An outage was never sure.** With one machine gone for good, the checker saw no quorum after a power
  cut of the rest, stopped checking progress, and passed. Only "not settled" in the report gave it away.
  An outage is now sure from a second after the machine's last trace.
- **Processes were blamed before they existed.** One full-size run failed with 2,587 `catch_up`
  violations. Starting programs had stalled on the whole machine, for a reason that I did not find, and
  3,002 processes were born over 9 s after their drill came back. With each counted dead until its
  birth, the same history passed. A returning drill now records its launches.

Another full-size run was stopped with no verdict, when the machine's memory reached 81 GiB.

## Sizes

With a host for each node, a machine's part of a 70 s run with 20 nodes was about 27 KB. With an OS
process each, 160 processes and 49 repairs made up to 80 KB.

Stopping all 2,550 daemons and 40,800 processes and starting them again on their disks took 7.6 s from
the restart to the rebuild, and all 34 versions were read back. 140 daemons took 6.2 s, so most of that
time does not depend on the size.

## The second campaign

We rehearsed on 24 machines, and then ran the day's main on 128 twice before the final runs. Both trials found faults that one machine had not shown.

### The probes made the outage

| Launches of the full job, 128 machines | Runs | With false evictions, or not started in 25 s |
| --- | --- | --- |
| `f5c6c0a`, which sends no probes | 1 | 0; it took 9.7 s |
| `5b57cfd` to `05a9280`, and a draft | 4 | 1, with 32 false evictions. The others took 15 to 18 s |
| `4c390d9`, whose witnesses probe sooner | 6 | **5**, with 65 to 1,394 false evictions in four of them |
| With the probes bounded (a draft of `b94394a`) | 4 | 0; they took 11.5 to 14.5 s |

Two more launches are left out, since our own scripts started some machines late.

When 320 processes start on one core, that machine's 20 daemons answer late. Each of them then drew witnesses, each witness began 50 to 200
connections a second, and new witnesses joined with every beat. The starved machine's counters, for each 2 s:

| | A healthy machine | The starved one, as it went on |
| --- | --- | --- |
| Half-open connections | 0 | 708, 3,642, 15,049 |
| TCP segments received | 4,000 | 16,000, 33,000, 104,000 |

Its packets pass through a tunnel in user space, on that same core. So the probes starved the daemons for good, and then silenced the kernel,
and all 20 nodes were evicted. The machine stayed wedged for 20 s after the verdict. On one machine a probe costs the prober, and the simulator charges
for nothing, so neither could show it. [The cure](measuring-a-silence.md) bounds the witnesses, and leaves a kernel alone once it has answered.
The busiest machine then got 30,000 segments in 2 s, where it had got up to 210,000.

I first blamed the hosts, since the starved machines showed up to 8 s of stolen time and had touched much new memory. The old commit, on the same machines a minute
later, ruled that out. I should have run it, and kept the daemons' logs, at the first false eviction, half an hour earlier.

### The alarm made a dense repair slower

A crash with an OS process for each rank and 2,000 reads a second, on 128 machines. Medians in ms, each row one alternating run:

| pset at | pset | `f5c6c0a` | Floor |
| --- | --- | --- | --- |
| `5b57cfd`, before the alarm | 172 | 151 | 59 |
| The first alarm, which waited 55 ms for arrivals | 184 | 155 | 62 |
| `4c390d9`, where the wait grows with the set, and readers don't end it | 148 | 165 | 72 |

What is left is CPU on the slowest machine. The decision came at 80 to 100 ms, and that machine then needed 40 to 50 ms to wake its 320 processes,
where the floor's needed 15 to 20. [The roofline](roofline.md) has the counts.

### The rig

- The host took three of 256 machines away at the start of one run. pset replaced their ranks, but their records were lost with them.
- The benchmark could not read a strided list of stragglers, which only the full size had made.
- A start time that was fixed before the programs were copied had passed when they arrived. Machines now get it from the first one.
- It took three more between runs, two of them with a benchmark's file that had not yet been fetched. Those figures are merged from the other 127.
- An interruption cost the quarter of an hour that growing to 1,000 machines needed, so that size was not run.

### Still open

- At peak reads with an OS process for each rank, a crash is no quicker than on `f5c6c0a`, and its worst rounds are slower. The cause was not found.
- Under load a read for 'latest' takes several times a peer's. With 128 readers that never paused, pset served 3,000 a second, etcd 7,200 and ZooKeeper 9,900.
- Four crashes beside slow disks took 3.1 s in both runs on 128 machines, and 0.49 s on 256. That is the longest hold for a burst, so it is the likely cause.

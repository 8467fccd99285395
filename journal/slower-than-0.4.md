# Why a crash had become slower than in 0.4.0

**Problem.** On [128 busy machines](questions-for-many-machines.md) a crash under reads took 298 ms, where 0.4.0 took 220. On 32 cores an idle one was a tenth slower,
and one at peak spent up to 190 ms between its outcome and the last release. Times here are in ms, and each figure is one run's median.

## The suspects were wrong

9a0d9ae ran on 64 machines with 640 nodes, ten on a core, with an OS process for each rank and 8.5 reads a second on each node. That took 16 core-hours.

| | 20 crashes each |
| --- | --- |
| 0.4.0 | 68, 74, 90; four passes in turn with the next row: 59, 76, 80, 83; later 65, 63 |
| 9a0d9ae | 83, 92, 90; in turn: 70, 85, 109, 105; later 75, 62 |
| Without datagram copies | 87, 94 |
| Without quick read waves and standby links | 95 |
| The floor | 50 |

Both builds kept the cores a fifth busy, their profiles were alike, and TCP repeated next to nothing. So copies were hardly sent, and what they do on hosts as starved as the first run's is **still unknown**.
Traces of every message gave the time from the kill to each step, for the median daemon:

| | The death is known | Alarm | Arrived | Append | Decision | The slowest process is released |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.4, 1.8 | 6.3, 6.9 | 11.5, 12.1 | 32, 35 | 41, 45 | 63, 68 |
| 9a0d9ae | 1.9, 1.5 | **10.0, 9.9** | 15.5, 15.6 | 44, 37 | 55, 49 | 75, 69 |

Those four runs lack the coordinator's machine, whose files were too large to fetch. The one steady difference is the lull before a first death: 3 ms. The rest comes with the last arrival, mostly from a machine
whose host stole up to a third of its time, and **was not explained**.

## What each change gains

2,500 nodes on 32 cores, with switches in one build, three runs in turn of 14 crashes. *Loaded* is `speed/peak.toml` without its stalls. † marks a run of which the host stole 3% or more.

| Change | Case | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A first lull of 1 ms at most, not 2.5 | Idle; 0.4.0 took 58, 63 †, 51 | 64, 64, 59 | 62, 61, 59 | Yes |
| No prompt acknowledgement where a copy waits longer than TCP's own delay | Idle | 64, 64, 59 | 73 †, 61, 57 | Yes. At 400 nodes it saves a tenth of all segments |
| Changes wait for a repair's meeting, even with no alarm | Loaded | 232, 226, 362 † | 184, 178, 188 | Yes |
| A relay sends asks 12 ms apart | Loaded | 232, 226, 362 † | 218, 185, 204 | No: every read would pay for it |

The switch held changes for 200 ms from the verdict. The rule that was kept holds them from the version's commit to the outcome, for 100 ms at most, and was not timed by itself.
It costs a member that publishes before it arrives up to that much. With the shorter lull, deaths 1 to 2.5 ms apart make two versions; two crashes at once took 83, 79 and 71.

Together they left the build [level with 0.4.0](../docs/real-machines.md) on 128 machines. On one machine an idle crash is [still slower](../docs/performance.md).

**Holding reads back during a repair was not built.** In 160 traced repairs, a Beat during the alarm or the commit cost 1.6 ms each. A member that is blocked in `pset_latest` would lose more.

## The roofline

**The long `release` is mostly a stalled member.** With its stalls, peak took 316, 321 and 305, and `release` 88 to 108; without them, `release` took 51 to 55 on a quiet host.
Five nodes stall for 200 ms of every 500, and a meeting needs them twice: to arrive, and to be released. A repair of 180 ms avoids them only if it begins within 120 ms of a stall's end.
The scenario's five crashes come 148 to 200 ms before a stall, so a repair that takes longer ends with that stall, 348 to 400 ms after the crash. The medians were 372 to 427.
Its lost nodes are judged about as a stall begins, and that ends 850 to 900 ms after the loss, with the arrivals, a round and the release still to come. So a p99 of 900 can't be met there.

On the real machines the floor took 50 ms, and the median daemon's 160 neighbouring processes 5 to 7 ms for each of their two wake-ups. Most of the rest is the wait for the slowest machine.

## What failed

An imitation on one machine, with a tunnel in user space for each pretend machine, never gave a figure. Its stolen time was too harsh at first, so that both builds lost nodes, and three milder runs passed their time limits for a reason that was not found.

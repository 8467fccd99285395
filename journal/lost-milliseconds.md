# A crash's lost milliseconds, and a lost node at peak

All runs had 2,500 nodes of 16 on a virtual machine with 32 AMD EPYC cores. Times are in ms, and the host stole under 3% unless stated.
The switches are in commit 095975ca, and the older profile is from b963e77e. The history keeps both, but not their changes.

## What a crash has lost since 0.4.0

A bisection ran `bench/run --systems pset --cases crash --rounds 20 --passes 1` six times in turn. The floor is 23, and ZooKeeper takes 50 to 56.

| 4e19038 (0.4.0) | 8ee55bd | c207ed5 | 7c1086e (0.5.0) | db0f292 | a15317f (0.6.0) | c6167c1 |
| --- | --- | --- | --- | --- | --- | --- |
| 53.1 to 55.9 | 54.0 to 56.4 | 60.1 to 64.3 | 59.6 to 62.0 | 61.6 to 66.5 | 64.7 to 66.9 | 61.0 to 64.7 |

So 6 ms went before c207ed5, and 4 before db0f292. Switches then took turns from crash to crash within one job. Each figure is the median of 15 to 25 crashes, whose quartiles are 3 to 8 ms apart.

| Switched off | With | Without |
| --- | --- | --- |
| One of these: datagram copies, the first lull, the record of stages, the survey of paths, the overrun meter, a look at the folder during a write | 60.8 | 60.8 to 61.7 |
| All six, in two jobs | 60.8, 64.0 | 58.5, 61.5 |
| Standby links, with one job for each side | 64.1 | 63.4 |
| The look for a second job's mark, five times a second | 66.5 | 64.0 |
| The same look, once a second | 64.5 | 64.0 |
| Only the wake-up of the loop for that look's answer | 66.5 | 66.7 |

**About 2.5 of the 4 ms are that look** (b67963a8). It wakes a thread five times a second, but only for 10 s after a node's last attach, and a run of 20 crashes lies partly in that time.
It was kept, since an older job hardly pays for it.

**The 6 ms have no single cause.** The six switches explain 2.4 together. Under `perf`, 8ee55bd took 59.3, and this code without the look 65.8. A crash's CPU time grew from 564 to 655 in the daemons' own code,
from 645 to 693 in their kernel, and from 426 to 459 in the processes. The largest new item is the look for the carrier's news before each send, with 16, and the rest is spread thinly. **Nothing was won back.**

## A lost node at peak

These runs are copies of `tail/node-peak.toml` with fewer losses, so there is no p99. The cores were 85% busy, and no run had an election, a refusal or a false eviction.

| A parent's first word waits for | Losses | Least | Median | Worst | Mean `silence` |
| --- | --- | --- | --- | --- | --- |
| Twice the slowest beat of 5 s, as before | 25 | 884 | 1,118 | 1,499 | 803 |
| The same | 15 | 980 | 1,087 | 1,390 | 795 |
| **Only the part of that which load can explain** | 15 | 882 | 1,031 | 1,277 | 707 |
| Nothing | 15 | 928 | 1,048 | 1,348 | 715 |

A silence counts from the first word, and under packet loss some beat is always slow. The third row was kept: it gains as much as the last, and a starved job still holds its words back.
With so few losses the gain of 90 ms is uncertain by about 40.

**A third of the first words still come after 260 to 440 ms.** The drill probably causes that. It stops a node's programs and then runs `nft`, and until that takes effect the kernel answers probes.
A witness leaves a kernel that has answered alone for 300 ms. Commit d59b5090 silences the kernel at once. It was not taken, because the host was busy during its only runs.

**The target, a p99 of 900, is missed.** The stages after the silence take about 350 on these cores, so even the idle job's silence of 560 would leave the median at 910.

**A starved machine can't carry this load.** While the host stole 40%, all 100 losses at c6167c1 took 5,954 in the median and 39,962 at worst, with 726,596 refusals and no election or false eviction.
At 67%, 25 losses took 13,874 and 58,893. Both runs failed `agreed_within_s`. With no steal and no load, c6167c1 repaired 100 nodes in a median of 699 and 886 at worst, and 97 coordinators in 727 and 888.

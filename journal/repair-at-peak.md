# A repair at peak

**Problem.** At 150 nodes [datagram copies](datagram-copies.md) took a crash at 1% loss from 198 to 75 ms. At 2,500 they gained nothing at peak, and cost 14% more CPU, so they were first left unmerged.
A lost node also seemed 370 ms slower. That did not recur: 1,215 to 1,308 ms without copies, and 1,131 to 1,321 with them.

**The rig.** Unless stated, 2,500 nodes of 16 on 32 virtual cores, with members that check. Each run is `speed/peak.toml` with some of its ingredients, and 6 to 22 crashes 0.713 s apart, so there is no p99.
Cells are each run's median in ms, and a figure in brackets is its worst. Every run at that size passed the drill's checks.

## Where the time went

[The stages](repair-stages.md), as means over three runs in turn. The smallest are left out.

| | Medians | alarm | commit | arrivals | outcome | release |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | 81, 73, 65 | 24 | 11 | | | 23 |
| Idle, first copies | 82, 80, 80 | 28 | 12 | | | 26 |
| 1% loss | 517, 414, 421 | 179 | 19 | 81 | | 146 |
| 1% loss, first copies | 133, 141, 136 | 59 | **26** | | | 38 |
| Peak | 421, 432, 424 | **none** | 22 | 226 | 27 | 133 |
| Peak, first copies | 407, 396, 333 | **none** | **54** | 148 | **55** | 110 |

- **The cores are two thirds full before anything dies.** In a profile of 260 nodes on 6 cores, daemons took two thirds of that, half of it in the kernel, and the drill's members the rest. The profile is flat: the cost is wake-ups.
- **Copies fed that load.** A kernel acknowledges only when its daemon runs, which took longer than the wait of 2 ms. And each watched reply woke its leaf once more, for every entry.
- **No repair at peak had an alarm.** [Reads denied it](bugs/reads-deny-every-alarm.md). So did the drill, whose members met alone after each stall.

**The workload has changed.** Members that check now go on after their node's stall, as the README's loop does. That eases `tail/crash-peak.toml` and `tail/node-peak.toml`, so compare only drills that both have it.
An open meeting on a changed set still denies a repair its alarm. Rows marked ‡ have the new workload.

## What each change gains

| Change | Case | Without | With |
| --- | --- | --- | --- |
| No watch on a leaf's Append or reply | Idle | 86 | 73 |
| | Loss | 134 | 121, 122 |
| A wait of 5 or 10 ms before a copy, not 2 | Loss | 121, 122 | 110, 123; 105, 115 |
| One of 48 ms while nothing is lost, not 16 | Idle; 67 with no copies | 73 | 70 |
| The first two together, at 6 ms | Peak, in two benchmarks | 407, 396, 333 | 265 (357), 220 (456) |
| Reads neither deny nor end an alarm | Reads and changes | 191 (243) | 141 (219) |
| The new workload, which is no gain of pset's | Peak, 260 nodes, not in turn | 154 (322) | 92 (262) |
| Reads and changes give way to an alarm | Reads and changes | 144, 134 †, 157 † | 120, 174 †, 120 |
| | Peak ‡ | 279 (405), 386 (907) †, 342 (548) † | 286 (484), 314 (733) †, 269 (506) |
| A second death joins the entry that waits | Two crashes, 260 nodes | 74 | 67 |
| A lull of 1 ms before the first | The same | 67 (80) | 45 (54) |
| A new list of hot functions | A daemon's CPU, % of a core, 260 nodes | 0.131, 0.124, 0.132 | 0.120, 0.120, 0.124 |

† The host withheld 3 to 5% of the CPU time. Cells with one figure had one run.

The waits and the lull now follow the time that a Beat takes, so daemons with cores of their own keep short ones. The lull costs a lone crash about 3 ms of 75 here.
The alarm shows **no gain at the full peak**, where stalls set the time: the runs of the old workload, with hardly an alarm, were quicker than those of the new. They were in another benchmark, and of an earlier commit.

## Where that leaves it

The two runs of the last commit without a †:

| Case | Median (worst) | Over idle | Goal | Met |
| --- | --- | --- | --- | --- |
| Idle | 79 (93), 73 (85) | | | |
| 1% loss | 122 (203), 124 (175) | 1.5, 1.7 (2.6, 2.4) | 1.5 (2.5) | **No** |
| Two crashes | 76 (124), 85 (94) | 1.0, 1.2 | 1.5 | In the median |
| Peak ‡ | 286 (484), 269 (506) | | (350) | **No**; the p90 is 369 and 359 |

With 260 nodes on 6 cores of a busy machine, 2b073e3 and c207ed5 took turns. Other work lies between them too.

| Case | Before | After |
| --- | --- | --- |
| Peak without checks, whose workload has not changed | 276 (545), 304 (578), 210 (591) | 182 (344), 137 (276), 106 (290) |
| `tail/disjoint-sets.toml` with 10 sets: a lone crash | 115, 92 | 137, 96 |
| Beside three crash loops | 1,754 (2,784), 1,729 (2,784) | 220 (605), 110 (140) |
| Just after another set has lost 60 | 511 (587), 443 (490) | 239 (357), 198 (212) |

The first of those two runs after the change **failed** its `agreed_within_s`. A full test run shared the cores, and the set with a crash every 100 ms did not meet for 10.2 s.
Its meetings then took longer than that gap, so probably each lacked a member who had died since. Nothing was changed for it. `speed/rack.toml` at that size made 2 versions for each rack.

**The roofline.** An idle repair keeps every core busy for its 75 ms. Loss adds a copy's wait to each of three trips that need every node, and makes it 123. The load leaves a repair 0.6 of the cores, which makes that 200.
A stall that begins just before a member's release adds its whole 200 ms. So the worst case is 400 ms or more here, and the goal needs a loaded, lossy repair of 150. With a machine for each node the second term should go.

## Not done

| Idea | Why not |
| --- | --- |
| Beats carry a standing alarm | Copies mend a lost one, and a relay's stand-in is given the last Decision. Argued, not timed |
| Hold all reads at the coordinator during an alarm | A member that is blocked in 'latest' could not arrive |
| Mend an alarm for a second death | The dead member's value can't be taken out of a merged arrival |
| Keep only the members' own calls back, and let bulk end the wait | 146 (187) beside 141 (219), in one run. With both it was 129 (167) |

## All together, beside 0.4.0

4e19038 and 39256a4 took turns at full size. Cells are each run's median, in ms. The host was busy but for 4e19038's first run and 39256a4's last, and the newer drill also counts stalled members.

| | 4e19038 | 39256a4 |
| --- | --- | --- |
| An idle crash, by `bench/run` | 56, 127, 66 | 92, 82, 62 |
| Its floor | 24, 33, 31 | 41, 30, 22 |
| `speed/peak.toml`, a crash | 343, 710, 587 | 398, 427, 372 |
| The same, a lost node | 1,176, 1,612, 1,815 | 1,127, 1,356, 1,019 |
| `speed/silent-node.toml` | 876, 952, 928 | 715, 743, 717 |

Only the silent node's gain is clear of the noise. Members that sleep in `pset_wait` get no alarm, and their crash at peak spends 150 to 190 ms between the outcome and the last release.

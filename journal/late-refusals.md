# Late refusals on an overloaded machine

A minority must refuse within 2 s. In [two](fault-campaigns.md) [campaigns](quorum-in-the-checker.md),
seeds 1, 10, 13, 14 and 99 and `few-remember` took up to 2.7 s. The daemon refused 1.6 s after it read
the call. The library gave up at 1.9 s: its own thread woke, and then woke the program.

## Reproducing it

Each drill ran on one core of an AMD EPYC, with memory disks, beside N busy loops that spun for 3 s from
the start of each cut. Linux shared the core out by session, and each loop had its own, so the whole
drill got 1/(N+1) of it. The old code failed all of the first 8 runs.

Loops that spun throughout did worse as a test. The daemons had lost touch before the cut was in place,
and so refused at once. Only a call in the first 2 s or so of a cut waits at all.

## The cause

A preloaded library read `/proc/thread-self/schedstat` around every poll and contended lock of the
unchanged binaries. For the 462 late calls of those 8 runs, this is where the time after 1.9 s went:

| The calling thread was | Mean | Most |
| --- | --- | --- |
| Runnable, and waiting for a core | 245 ms | 1,091 ms |
| Asleep, while the library's thread, which was to wake it, waited for a core | 22 ms | 473 ms |
| Running, the drill's own work included | 0.05 ms | 0.1 ms |
| Waiting for a lock | 0 | 0 |

The daemon was no help: it first ran a mean of 254 ms after the call began, and waited 496 ms for a core
after the call's 1.6 s. So the cause was a margin of 100 ms. The second hop, the first suspect, was 8% of
the delay.

## Options

All but the first have a `timerfd` in the poll descriptor. The scenario has 60 nodes and 220 calls a second,
and cuts off 30% with the coordinator, three times. Each cell is three runs, played beside the other rows'.

| Daemon and library give up at | Late of about 1,400, N = 10 | Of 1,200, N = 20 | Of 800, N = 40 | Refused on the majority's side, N = 10, 20, 40 |
| --- | --- | --- | --- | --- |
| 1.6 and 1.9 s, as it was | 75, up to 2.38 s | 236, 2.61 s | 265, 2.98 s | 47%, 40%, 37% |
| 1.6 and 1.9 s | 14, 2.11 s | 164, 2.36 s | 286, 2.90 s | 45%, 40%, 37% |
| **1.4 and 1.5 s** | 1, 2.02 s | 4, 2.08 s | 99, 2.88 s | 46%, 43%, 39% |
| 1.1 and 1.2 s | 0, 1.66 s | 0, 1.76 s | 47, 2.92 s | 46%, 42%, 38% |

At those loads the majority is not served while the loops spin, whatever the patience. At N = 5 it is a
matter of luck: a run had 0 to 470 refusals of 3,150 calls before, and 0 to 602 at 1.4 s.

The cost shows with slow disks. These are calls refused on the majority's side, of about 10,300, over
nine elections among 21 nodes with no busy loops:

| Each sync takes | 1 ms | 100 ms | 200 ms | 300 ms | 400 ms | 600 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Slowest 'latest', as it was | 0.44 s | 0.62 s | 0.82 s | 1.04 s | 1.45 s | refused |
| 1.6 and 1.9 s, as it was | 0 | 0 | 0 | 0 | 0 | 539 |
| **1.4 and 1.5 s** | 0 | 0 | 0 | 0 | 58 | 708 |
| 1.1 and 1.2 s | 0 | 0 | 66 | 16 | 416 | 2,183 |

1.4 and 1.5 s gives five times the margin, and cost nothing up to 300 ms syncs. 1.1 s would be only 0.18 s
above an election on one shared real disk. The other price is that 'latest' and changes sit out a
daemon's restart for 1.5 s, not 1.9 s. Lookups keep 1.9 s, and so does a change that has found a majority.

The daemon stays 100 ms ahead because only it can say that a change never left the node. The library now
comes first more often, so it says `PSET_NO_QUORUM` if the daemon has shown life in the last second.

**Tried and dropped: giving up sooner after a late wake-up.** The margin was three times the worst recent
lateness of the library's thread, from 0.5 to 1.5 s. That cut late calls from 261 to 129, but all 9 runs
still failed, against 7 of 9. A likely reason is that the thread is told of an overload as late as anyone.

## The runs that had failed

Three runs of each, old and new side by side. Frozen callers are left out, as in the checker.

| Scenario | N | Failed before | Slowest | Failed after | Slowest |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 3 | 2 | 2.40 s | 0 | 1.89 s |
| Seed 10 | 3 | 3 | 2.15 s | 0 | 1.87 s |
| Seed 13 | 10 | 3 | 2.39 s | 0 | 1.88 s |
| Seed 14 | 4 | 3 | 2.21 s | 0 | 1.81 s |
| Seed 99 | 4 | 3 | 2.23 s | 0 | 1.71 s |
| `few-remember`, six runs | 80 | 6 | 2.39 s | 2 | 2.23 s |

Tests: `ARefusalLeavesHalfASecondForTheCallerToRun`, `RefusesBeforeTheLibraryGivesUp` and `LinkTest`.

## What is left

- The 8 traced runs, played again, had 119 late calls where there had been 462, and 4 runs failed.
  After 1.5 s the caller was runnable for a mean of 805 ms, and asleep, running or locked out for 0.2 ms
  at most each. No library can answer a thread that does not run, so [the
  promise](../docs/promises.md#the-2-s-of-a-refusal) states the half second. The campaign's worst, 2.7
  s, would probably still be late.
- With 8 loops spinning throughout, seed 13's 72 daemons and their processes have a ninth of a core. Old
  and new both broke `catch_up` in 8 runs of 8, with new processes still unattached after 10 s.
  `minority_refuses` broke in 6 before and none after.

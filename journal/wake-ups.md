# Where a repair's time goes

**Problem.** The goal was half the better peer's time from a crash to the last rebuild. With 2,500
daemons and 2,500 client processes on 32 cores, the baseline took 76 ms (71-77) and etcd 64 ms. The
first estimate of the peers, 130 ms, had a convener; ours lets the last arrival release the rest.

**Profile.** Flat. Half of a daemon's time is in the kernel, and no function of ours has 1%. Even
`__errno_location` shows at 1%: the cost is touching cold pages after a sleep, 60 to 100 us for each
wake-up, whatever is done in it. So the time is about the number of wake-ups times that, over the
cores. A repair wakes each daemon five times (entry, decision, arrival, outcome, decision) and each
client twice. A peer's agent wakes about three times, and has no daemon beside it.

| Step | Result |
| --- | --- |
| One image at a fixed address | a leaf's beat from 66 to 54 us |
| Leaves forget answered waves | within the noise |
| Those, fewer links, and a majority first | crash 76 to 63 ms (60-64); 'latest' 44 to 39 (37-45); three alternating runs |
| Arrivals go up when the expected children have sent theirs, not after 1 ms at each level; the routine beat makes way for a repair | crash 52 and 56 ms; 'latest' 35 and 40 |

| Tried, one or two runs each against those 52 and 56 ms | Crash |
| --- | --- |
| Fan-out 50; fan-out 8 | 52; 52 |
| `SCHED_BATCH` | 55 |
| Huge pages for the heap | 58 |
| Link-time optimisation and a static C library | 50 and 49. Not kept: name resolution needs the shared library |

At the end, three alternating runs against the baseline gave 60, 55 and 60 ms for a crash against 74, 83
and 76, and 39, 37 and 36 for 'latest' against 42, 48 and 47. ZooKeeper, which I had not yet timed on
a quiet machine while tuning, turned out to be the better peer, at 50 ms.

**Wrong guess.** I budgeted 50 us a wake-up and full use of the cores, and so 36 ms. Each wave ramps
up and drains, and the cores are busy for about two thirds of it.

**What is left.** Half of 50 ms is less than two commits cost on a bare tree plus waking the clients.
Fewer wake-ups would need fewer voters or an undecided meeting, and the promises allow neither. On a
cluster each daemon has its own cores and the peers still have five servers, so the balance should
differ there; this machine can't show it.

## A second look: a timeline, and what a wake-up is made of

A trace of context switches, on a busy machine, showed a repair with no timer on its path: 12,100 runs
of leaves, about 2,300 of relays and 5,200 of agents, at about 65, 100 and 55 us. That is 40 ms of 32 cores;
the rest is the ramp and drain of each wave. A leaf makes three system calls for a beat and five for an
entry. It runs 20,000 to 50,000 instructions, on 120 to 165 pages of code and about 40 of data, and
half of its time is in the kernel. Its mean wake-up is 65 us when idle, and 68 amid repairs.

Whole runs differ by more than most of these ideas could gain. So variants were dealt out among the
daemons of one job, and leaves compared by CPU time for each wake-up. Two runs each at full size, of which
the first was disturbed for rows 1, 2 and 5; those marked * had 296 daemons and a busy machine. None was
kept.

| Variant | A leaf's wake-up |
| --- | --- |
| Link-time optimisation | -4% and 0% |
| That, with a static C library | -6% and -3% |
| Link-time optimisation, with hot functions together: 80 pages of code (one run)* | -4%, of which -3% is the former |
| Link-time optimisation and `-Os` (one run)* | +3% |
| Huge pages for the heap | 0% and -1% |
| mimalloc | +3% and +2% |
| A compact pool for all small objects, as a bound on any allocator (one run)* | -4%; +4% amid reads |
| A timerfd that is seldom set, in place of the poll's timeout | -1% |
| Reno in place of BBR | 0% |

Scheduling was switched from round to round. A 100 us time slice for relays gave -2, 0 and -2 ms for
a crash, and up to 2 ms more for 'latest'. `SCHED_BATCH` gave about -1 ms for a crash, and 39 ms for
'latest' against 49 in one sample of seven rounds. But on a real node it would leave the daemon waiting
behind the model. Neither was kept.

The timeline did show two waits that need not be.

- **'Latest' waited for asks that never came**: 1 ms at each of two relays and 2.5 ms at the
  coordinator. A routine beat also falls inside nearly half of all storms of 45 ms. Now an ask says
  when the same daemons have asked as last time, and a routine beat that is due around a storm serves
  it. Waiting for *all* children would not do, since spare nodes never ask. A first storm, or one with
  other askers, waits as before.
- **A commit waited for whole arcs**, or 20 ms at each level, and every arc has seats all over the
  roster. Now a relay also reports when five in eight below it have synced. With memory disks that gave
  0.3, 1.8 and 1.4 ms in a crash, switched from round to round. It is for real disks: with the simulator
  changed to make one sync in fifty 15 ms slower, a repair at 2,500 nodes went from 44 to 14 ms. The
  busiest daemon has 30 more messages in a repair.

Three smaller changes went in with these: arrivals in a sorted vector, a reused buffer, and an agent
that links libstdc++ statically, as it was meant to. The peers' agent is the same program. Medians of
20 rounds, in three alternating runs:

| ms | Before | After |
| --- | --- | --- |
| Crash | 60.5, 59.4, 62.9 | 57.6, 55.9, 55.8 |
| Publish | 21.2, 21.5, 21.9 | 20.4, 21.4, 24.6 |
| 'Latest', one reader a node | 39.7, 45.0, 43.8 | 32.0, 33.1, 35.2 |
| 'Latest', 40,000 readers | 43.6, 45.9, 44.4 | 36.6, 37.6, 38.4 |
| The drill's `growth`: crash | 71, 71, 73 | 75, 65, 66 |
| The same: storm | 49, 50, 54 | 48, 46, 44 |
| The same: busiest daemon's messages (worst) | 202 (207), 185 (211), 202 (241) | 171 (225), 172 (200), 169 (204) |

An earlier three runs, without the early reports, had the crash at 62, 56 and 56 before, and 56, 54 and
56 after. So its gain is about as large as the spread between runs.

**Wrong guesses.** I expected page-table misses to be most of a wake-up, since a scattered line costs
450 ns after a sleep and a packed one 130. But nearly halving the code's pages gave 1%, and packing the
heap 4%. My first mixed job had six variants share one binary, which kept its code warm in the caches
and made the other two look 6 to 9% slower.

**Not possible.** An ask can't serve as another asker's vote: without clocks, only a reply that was
caused by an ask is known to have come after it. So 'latest' needs its three trips.

A [later look](distance-to-the-floor.md), with a finer measure, kept several of the variants that lost here.

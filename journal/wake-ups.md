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

# An overload that fed itself

**Problem.** With 160 nodes on a core under load, 0.4.0 refused tens of thousands of calls, and 0.3.0 almost none.
I used `scenarios/scale/5000x12.toml` cut to 650 nodes, with all 10 changes a second, on 4 cores of a busy virtual machine.

**The profile was flat.** The cores were full: 69% in the daemons, half of that in the kernel, and no function of ours had over 1.2%.
Beats alone take 27% of them. A preloaded library that counted messages by kind showed the cause in one run.

| In the 10 s from second 20 | Beats | Appends | Pings and pongs | Links opened |
| --- | --- | --- | --- | --- |
| 0.3.0 | 53,291 | 14,558 | 546 | 2,947 |
| 0.4.0 | 14,516 | 3,996 | 158,682 | 14,686 |

**Cause.** Two of 0.4.0's mends of false evictions met.

- A daemon that misses Beats calls four to six observers, over new links, again and again (`Keepalive`).
- Its wait stays at 100 ms if any Beat of the last 2 s found its quorum in 50 ms, since slow Beats are then taken for lost packets.

The coordinator timed Beats by its running clock, which leaves out its own stalls. So the more it starved, the more prompt its Beats seemed.
Every daemon called after every Beat, and the calls kept the cores full.

**Change.** A Beat after a stall counts that stall, and ends the memory of prompt ones. The wait for another path is at most eight times
the quickest Beat since. One prompt Beat restores the short waits, so a single stall costs nothing later.

| 650 × 12 at peak | Refusals | Most peers | The rack's repair, s |
| --- | --- | --- | --- |
| 0.4.0 | 3,639 | 49 | 7.8 |
| `2b073e3` | 34,545 | 109 | 23.0 |
| With this, and the [quicker start](start-up-by-nodes.md) | 0 | 27 | 4.0 |
| The same, later, with a test suite on the same cores | **19,043** | 107 | 5.3 |
| Just before that run, without this change | 3,314 | 40 | 5.2 |

Each is one run. The last two had unequal shares of their cores, so they rank nothing. They show that **there is still a cliff**: at this
density the load alone fills the cores, and a job that then loses some of them refuses calls.

## Not built

| Option | Why |
| --- | --- |
| Call one observer at a time | It weakens the guard against a new firewall under loss |
| Asks and answers ride on Beats | About a third fewer messages, but a read takes three Beats, and is refused when they are slow |
| Answer old versions from a process's kept views | The drill's audit would then no longer read the daemon's log |
| A higher priority for relays | Only root can have it, so it would help only the rig |

## What grew in a Beat

| Part | Grew with | Now |
| --- | --- | --- |
| Lapses | A row for each silent node | At most eight bitmaps. A third of 12,000 nodes takes under 1,700 bytes |
| Grants, late and accused seats | A bit for each seat, or runs | Unchanged. At peak a Beat for 650 nodes had 364 bytes, and 696 at most |

An idle leaf among 12,000 simulated nodes has 3,508 bytes a second.

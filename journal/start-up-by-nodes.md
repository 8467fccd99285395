# A start-up that follows the nodes

**Problem.** On 4 cores of a busy virtual machine, 660 nodes of 12 started in 3.9 s, but 1,300 took 22.7 and 24.8 s. 532 nodes of 128 took
7.8 and 7.9 s. Traces of the messages, a profile and callgrind showed five causes.

| Seen | Change |
| --- | --- |
| A request, and 8 random bytes of log, for each process. 532 × 128 went through five coordinators | A node's ranks attach in one request |
| 7% of the wide start in the desk, which looked at each waiting attach at each wake-up | It rests until an entry or a new spell comes |
| Over 20,000 pings a second | [Patience counts the coordinator's stalls](overload-that-fed-itself.md) |
| 21 rivals' pre-votes while the first entry was being fetched | The founder has a lead of 1 ms a seat |
| 27 ms of CPU to start a daemon with 5,120 hosts, 13,600 instructions of it to read each | 13 ms: no formatting, and fewer copies |

Daemons that wait for `pset init` also opened a link to another peer with every pull. The whole job now makes at most 1,280 such pulls a second,
after each daemon's first. That is for the sake of ARP; it gained nothing that I could measure here.

## What each gains

Seconds to start, with one change taken out. Two runs each, beside a test suite, so differences under a third mean little.

| | 1,300 × 12 | 532 × 128 |
| --- | --- | --- |
| All but the rarer pulls | 12.1, 9.1 | 3.8, 2.3 |
| With those too | 10.8, 10.6 | |
| Without shared requests | 9.3, 16.9 | 4.8, 3.9; the largest daemon has 10 MiB in place of 2.5 |
| Without the patience | 9.8, 18.4 | 4.4, 2.7 |
| Without the founder's lead | 11.5, 15.7 | |
| With the old parser | 12.3, 12.9 | |

The desk's rest was not timed alone. What is left is mostly the rig's starting of processes, and Beats meanwhile.

`pset-sim --replace 0 --nodes 12000` launches 1,536,000 processes in 4 entries, loses a cabinet with the coordinator and refills it, in 55 s.
Before, its launch had not ended after 100 s.

## One request

A process knows its attach by the request's id, which also keys its tether and survives its daemon. So the ids stayed, and became
neighbours: a random base, plus the rank. The desk sends neighbours as one request, and the log keeps one base for them.

| Who numbers them | Verdict |
| --- | --- |
| The daemon, as it sends the request | It may die before the process has learnt the number, and the repeat would attach twice |
| The process, from a base that its daemon shows to all | Two processes with one rank would take each other's outcome |
| The daemon, in its Welcome | **Kept**, for an OS process with one attach. It costs no round trip |
| The OS process, from its own seed | **Kept**, for launchers and others with many |

A repeat may be grouped in another way than the original, so the coordinator remembers a bit for each id, and takes only the new ones.
`tests/planted/double-attach.patch` shows that the simulator checks the rule across a change of coordinator. No seed of 400 caught a coordinator
that remembered only a request's first id; `Followers.*` tests that. Ranks that are dealt out to the nodes in turn still take a request each.

## A month

`bench/month/run --nodes 26 --processes 16 --sets 4 --losses 30 --meetings 6000 --versions 100000` **missed** the aim of 1.5 times the first day's:
memory ended at 2.49 times, a repair at 0.91 and a restart at 1.92. Halfway they were 2.37, 1.58 and 1.51. The first day ends before the first
compaction, with a log of 284 KiB; later ones had up to 878. I did not trace the memory further.

A restart copies the whole roster for each join that it replays, so a join now counts that much towards a compaction. That gain was not measured.

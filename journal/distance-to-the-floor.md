# The distance to the floor

**Problem.** A repair took 2.2 to 2.9 times what a bare tree needs for the same steps, and
[an earlier look](wake-ups.md) had found the profile flat and every cure worth 0 to 4%. The goal was 1.5.

## What one wake-up is made of

The virtual machine has no hardware counters. So one leaf ran under `valgrind --tool=lackey`, and its trace was
cut at each poll. Times are from `/proc/PID/schedstat`.

| A leaf's wake-up, before | Beat | Entry |
| --- | --- | --- |
| Instructions | 26,000 | 46,000 and 20,000 after the write |
| Lines and pages of code | 1,200; 160 | 1,800; 220 |
| Lines of the page table that map that code | 61 | 72 |
| Lines and pages of data | 340; 48 | 540; 55 |
| System calls | 3 | 11, of which 7 are for the log |
| Context switches | 1 | 1 |

A beat took 80 us, half of it in the kernel. Its instructions would take about 7 us if all were warm. So the program's own 35 us
are nearly all misses. Code is shared by all daemons and stays cached, but each has its own page tables, and after a sleep those and all
of its data come from memory. In a virtual machine every such page also misses in the host's tables. The profile showed it: the first touch of
the stack, of the C library, of the program's text and of thread-local data took 16% of a daemon's time, at a handful of instructions.

The roofline is the bare tree's wake-up, taken as the kernel's part alone: about 40 us for a poll, a read and a write on cold TCP sockets. To come within
1.5 times of it, our own part must fall from 35 us to 15, which is about 100 misses one after another.

## What each change gains by itself

Variants were dealt out among the 1,200 daemons of one job on 16 cores. The figure is the median leaf's CPU time over 8 to 12 crashes and the beats between them,
against a control in the same job. Two equal variants differed by 1%. Each figure is one job. The other 16 cores were busy.

| Change | CPU | Kept |
| --- | --- | --- |
| Hot functions side by side (`tools/hot-code`): 100 pages of code in place of 160, and 27 lines of page table | -7% and -8% | Yes |
| Prefetch the long-lived objects and the stack as a turn begins (`WorkingSet`) | -5% | Yes |
| No timeout for the poll; a timer that is seldom set (`PollLimit`) | up to -3% and -4%, measured with no timer at all | Yes |
| SipHash for tags and short bodies: 800 instructions a frame in place of 2,200 | up to -4%, measured with no tag at all | Yes |
| Nested fields written in place | not timed alone; about 1,500 instructions for a message in place of 5,000 | Yes |
| An eventfd as the doorbell, in place of a byte over the socket | -2%, -3% and -9% of a crash, with 320 OS processes on one core | Yes |
| A static C library | -7% alone; -4% beside the others | No: name services load modules that must match it |
| Link-time and profile-guided optimisation | -10%, in place of the first row | No: every build would have to run a job |
| Prefetch exactly the heap lines that a beat touched, found by single-stepping | -7% and -7% | No. It is the bound for `WorkingSet` |
| Prefetch one line of each such page; or the page tables of the code | -4%; +1% | No |
| A cache of small blocks in front of `malloc` | -1% and -2%; nothing beside prefetching | No |
| The heap in a huge page; the stack too | 0%; -2% | No. The host seems to map small pages |
| Not checking that the log still has its name after each write | -3% | No: that check keeps commits |
| No alarm for the stand-in thread | -1% | No |
| Hot functions side by side in a client (8e43e31) | nothing, in two runs each | No |

The experiments that were not kept were link-time wrappers around the same objects, and are not in the history.

The list of hot functions is generated, and goes stale as code changes. A stale name matches nothing, so that costs only the gain.
Run `tools/hot-code` before a release. The script needs GNU ld or lld.

## Time slices

With a rank spinning on each of 16 cores, 32 daemons repaired in a median of 21 ms, and 63 at worst. With a slice of 500 us it was 19 and 30, and with
100 us 20 and 28; slices changed from round to round, 30 rounds each. Where daemons only compete with each other, or with their own clients, a short slice costs a little:

| Median crash, ms | Default | 100 us | 500 us | `SCHED_BATCH` |
| --- | --- | --- | --- | --- |
| 1,200 daemons on 16 cores | 68 | 69 | 71 | 66 |
| 20 daemons and 320 OS processes on one core | not recorded | 56 | 53 | 51 |

Users have the first case, so the daemon asks for 500 us.

## All together

373e57f against the same commit with these changes taken out, in turn, three runs each on a quiet 32-core machine. Both have the repair of four wake-ups, and so has the floor.

| | Without | With |
| --- | --- | --- |
| Crash at 2,500 nodes, median of 12, ms | 54.9, 56.9, 52.1 | 51.8, 49.5, 55.6 |
| The same over the floor of its run (22.2 to 24.5 ms) | 2.42, 2.47, 2.35 | 2.16, 2.21, 2.27 |
| 20 nodes and 320 OS processes on one core, median of 7, ms | 29.7, 25.4, 31.5 | 23.7, 25.9, 31.6 |
| The same over its floor | 3.0, 3.2, 3.5 | 2.4, 2.8, 3.4 |
| Idle CPU over 10 s, % of a core | 0.086, 0.074, 0.089 | 0.082, 0.078, 0.080 |
| First meeting, s | 1.77, 1.60, 1.77 | 1.96, 1.67, 1.79 |
| A barrier loop beside a relay, 8 turns, % slower | 0.78, 1.16, 2.81 | 0.60, 0.48, 0.95 |

**The goal of 1.5 is missed.** The crash gained about 9% against its floor, and in milliseconds the runs overlap. Idle CPU and the first meeting show no gain. The rows above add up to over a
fifth of a leaf's CPU time, so most of that did not reach the clock. Leaves are only about half of a repair's CPU time, and relays and clients gained less. The short slice may
also cost this rig up to 5%. Which of these matters most was not measured.

## What is left

- **The kernel.** It is now half of a daemon's time in a repair, and most of that is TCP's send, which on loopback includes the receiver's side. Datagrams saved a
  bare tree 5 to 18%, and would need their own retransmission and a second kind of link. Not tried.
- **Our own half** is spread over 500 functions and 300 to 550 lines of data. What prefetching can't reach are chains of pointers: the view's hash table, maps of
  peers and residents, and blocks fresh from `malloc`. Only flat tables in place of those would remove them.
- **A process of its own for each rank** costs about 100 us for its two wake-ups. A fifth of that was `malloc` and page faults. The benchmark's forked heap was one cause, and another may be that
  each new view takes fresh memory until 128 are kept. Each bell also calls into two epolls of every process.
- **A relay beside a barrier** writes to and reads from each child at every beat. Only fewer beats, or one system call for all children, would take much off that.

## Wrong guesses

- The earlier look found 1% for gathering the code. It had 296 daemons, whose page tables probably stayed in the caches.
- I expected each of a node's 16 processes to wake the daemon with its own arrival, and designed a doorbell that only the last would ring. The daemon woke just once or twice more than
  with one process, even on one core, so it was not built.
- I took a leaf's CPU time as the measure of a repair, because it could be read to 1%. It overstated the gain about twofold.
- I expected huge pages to remove most of the walks.

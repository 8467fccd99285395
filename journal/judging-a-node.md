# Judging a node by its kernel

## The problem

A lost node took 1,030 ms to repair, and the coordinator's 1,290. Half of that was insurance: a silent
daemon might only be starved, and the detector could not tell. On top of it sat rules that guessed when
to insure more (launches, stretches, floods), and they multiplied. Worse, the count lived in the
coordinator, so a node that died while coordinators kept changing held its ranks for 17.7 s.

## What to ask

A study had shown that a kernel answers a SYN within a few ms under 400 busy loops or SIGSTOP, where
the daemon's reply and even TCP's ACK do not. It probed a *closed* port. We probe the daemon's own.

| | Closed port | The daemon's port (chosen) |
| --- | --- | --- |
| Firewalls | Often drop it, so each node must first be shown to answer, and the others need a second timeout | If it is blocked, the job can't open links anyway |
| Tells "daemon gone" from "daemon slow" | No; that needs a second probe | Yes: refused or accepted |
| Cost to the target | None | A wake-up, and a paused daemon's backlog fills, which then looks like death |

`TCP_DEFER_ACCEPT` removes that last row: a connection that sends nothing never reaches the backlog, and
our reset removes it. So there is no calibration, and no fallback timeout. The price is that a firewall
which lets old links live but drops all new ones, *together with* a pause of over 0.5 s, evicts.

## Who asks

| Option | For | Against |
| --- | --- | --- |
| The coordinator probes all who miss a beat | No new message | When beats are slow it probes thousands, at 20 µs each, just when it is busiest. Its counts die with it |
| Observers probe, once a beat names the node | Spread out; counts outlive a term | They start 100 ms late |
| Standing probes between beats | Halves the 50 ms that pass on average before the first missed beat | About 18% more idle CPU by calculation, and twice the relays' wake-ups |
| **The parent counts, and observers confirm** | Starts 25 ms after the missed beat | The longest count is one node's word |

Only the last was built. Its weakness is real: a parent that is itself cut off finds all its children
silent, and if a child's own 0.5 s cut overlaps, the two add up to a verdict. Hence the *control*, a
second probe to a healthy node in another rack. Silence counts only as the control answers. That also
covers the witness's own stalls.

## What it gained

Full size on 32 cores, alternating with f5c6c0a, three runs each. Only the detector, the clock and the
patience differ (commit 5dd81d0), so this is their gain without flow control or the scheduler.

| Until all have rebuilt | f5c6c0a | With probes |
| --- | --- | --- |
| A node loses power, 30 times | 1,000 to 1,166 ms | 635 to 737 ms |
| The coordinator's node, 15 times | 1,229 to 1,349 ms | 641 to 721 ms |
| A rack over 2 s, with relays killed in mid-round, 9 times (81c112b) | 1,047 to 1,169 ms | 701 to 710 ms |

## The roofline, and why the median is not 600 ms

| Part | Mean | Could it go? |
| --- | --- | --- |
| Until the next beat finds the node silent | 50 ms | Only with more beats or probes, and idle cost may not rise |
| The parent's wait before it probes | 25 ms | Counting from the beat would save it. But a lost beat or a stall just before a cut would then count too |
| The ride-through | 500 ms | No |
| For probes after an outage to be answered | 31 ms | At 20% loss each way, six probes in a row fail once in 460 |
| The repair, with 2,550 daemons on 32 cores | about 70 ms | By a faster protocol |

With no margin at all that is 620 ms. We kept both margins: a cut made with `nft; sleep 0.5; nft` lasts longer
than 0.5 s by the time that `nft` takes, and a false eviction rolls back a whole job.

## One clock, one patience

Five places had each detected the daemon's own stall in their own way. Now `Machine` hands its parts
*running time*. That alone mends a suspended job's late resume, together with the kernel's answer.

- **Wrong guess: one number for all patience.** A node's 0.5 s cut would then slow the tree's mending to
  1 s, which puts a paused relay's subtree out of touch. So kernel outages lengthen only the wait for
  kernels, and slow beats only the waits for daemons.
- **Wrong guess: tell everyone of the coordinator's own stalls.** It stopped the elections when the
  coordinator stalled each second, which looked like a gain. But then the verdict waits out two stalls:
  1.45 s in the simulator, against under 1.2 s with an election. Own stalls are now kept to oneself.
- **Wrong guess: cap an inherited count well below its limit**, so that a node which came back during
  an election has time to show it. With a term of 0.55 s the count then never got there. The cap now applies
  only to the election's own length.
- The rule that held deaths in a flood went too. By itself that made a total power cut cost 13 versions
  in place of 2 to 4. With the scheduler it costs 4 or 5.

## Stuck daemons

A path that drops large packets lets beats through and entries not. The daemon itself knows: it hears of
entries and gains nothing on them. It says so in a bitmap that is normally empty, and withholds its yes
from beats. The second part handles the coordinator behind such a path, which then loses its quorum and
its term. A joiner that is far behind but gaining is never stuck.

## Idle cost

A leaf's reply held four bitmaps as long as its seat number, 674 bytes on average at 2,500 seats. A
bitmap now starts at its first used byte, so the reply's size does not depend on the job's. I expected that to
pay for the detector, and did not measure it alone. The next run showed idle CPU *up*, from 0.066% to 0.083%. `strace` found the cause
elsewhere: the guard against deleted logs looked at the folder every second, on a thread. With that mended it is 0.072% against 0.067%.

## On real machines

Daemons had seemed silent for up to 490 ms there. To probes with a control, in 20 machine-hours, no node seemed silent for more than 86 ms,
so the default stayed. With 20 nodes on a core a lost node took 0.8 to 1.2 s, but the coordinator 1.1 to 2.8 s. I did not find out why. A likely
cause is that a slow beat lengthens the election timeout to 1 s, which is past the verdict.

The first try at that run failed to start: copying the programs took longer than planned, so the machines began 9 s into their 20 s.
The second had 25 s, and needed 10.

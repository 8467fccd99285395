# Costs that grew with the job

## The problem

The largest machines have 10,000 nodes of 128 processes, 30 times Tidewater. A review listed what
grows: tallies and beats with the seats, a Vote with the seats *to each seat*, and a row for each
process on every daemon, in the directory and again on the board.

## Messages

| Message | Before | Now | How |
| --- | --- | --- | --- |
| A leaf's reply | 674 B at 2,500 seats, 2,552 at 10,000 | the same at any size | A bitmap keeps only the bytes from its first seat to its last. This had been done before the work described here. |
| A relay's reply | four bitmaps as wide as the job | one, as runs | The tree scatters blocks of 16 over the whole list, so trimming did nothing for relays. *Yes*, *standing* and *readable* are sent as differences, which are nearly always empty. |
| A Beat | one bit for each seat between the first and the last that are late | about 3 B for each stretch of late seats | Runs, whenever they are shorter than the bytes |
| A Vote | 9.5 B for each seat: 95 KB at 10,000 | under 100 B | A digest of the incarnations |

`pset-sim --replace 0 --nodes N` kills two nodes far apart, and then counts the encoded messages of an idle
leaf, without frames: 1,991 bytes a second at 250 nodes and 1,997 at 4,000.

**The Vote** listed every incarnation so that a voter could tell whether the candidate's log had replaced it.

| Option | Verdict |
| --- | --- |
| A digest, and no standing if it differs | A voter that missed one admission of *another* seat would lose its standing, just when a bare majority needs it. |
| Every voter sends its incarnation up | Safe, but the candidate takes in 12 B a seat at every election. |
| A digest; only a voter whose own differs sends a *ballot*, which the candidate checks | Chosen. It counts exactly whom the list did, and ballots are rare. |

A Vouch still lists all who answered. It is sent only during `pset recover`.

## Processes on other nodes

A node's ranks are nearly always neighbours, so both tables now work on cohorts. The directory has three
bits for each id, and one origin for each run within 64 ids. The board has one 24-byte record for each run within 32 ids.
Attachments are decoded, and layouts checked, run by run. If ranks are dealt out to the nodes in turn, the board
takes 24 bytes a process where it took 17; that is the price.

The board was an array indexed by id, which is what ended ids at 4,194,304. An array for a billion ids
with their contacts would take 80 GB of addresses in every process, which `ulimit -v` forbids. So it is a ring of 512 MiB, in
which live processes' records are written again and the longest dead give way.

`pset-drill run scenarios/speed/wide-launch.toml` (2,500 nodes of 128) on 16 cores that other work
shared, one run each but for the last row:

| | Largest daemon, PSS | CPU of the whole run |
| --- | --- | --- |
| f5c6c0a | 34.5 MiB | not taken |
| The directory by cohorts | 28 to 31 MiB | 240 s |
| The board, boot ids and layouts too; only own attaches looked up; `malloc_trim` a second after the last large entry | 16.5, 17.7, 18.7 and **21.9** MiB; the median was 2.6 | 115 s |

The largest is the coordinator; the next had 3.7 MiB. So one run in four missed the goal of 20 MiB, by that one
daemon. Start-up took 8 to 11 s in all of these, against a goal of 5 s on 32 cores; in the profiled run the drill got only 7 to 9.

Wrong guess: that applying the records was the cost. The profile of the second row had a third of all
time in the kernel, handing out fresh pages, mostly for shared memory. Memory was the time.

## 10,000 nodes in the simulator

`pset-sim --replace 7 --nodes 10000`. A directory and a roster for each daemon would take some hundreds of GB, so they
share both; each still has its own log, disk, votes and tree. There are no desks or snapshots. A joiner
starts with the log up to the join before its own, and fetches the rest.

| Stage | Simulated | On one busy core |
| --- | --- | --- |
| Launch of 1,280,000 | 0.54 s | 63 s |
| 128 nodes lose power, among them the coordinator | 0.82 s | 7 s |
| 5,000 join and attach | 0.63 to 0.70 s | 46 to 90 s |
| 5,000 lose power, are repaired, and expire after 1 s | 1.15 to 1.57 s | 53 to 85 s |

Simulated time has no CPU in it, so it shows only that the steps don't multiply. All seven replacements passed, with 80,128 seats and
10,256,384 process ids, in 2,217 s of CPU and 4.6 GiB. At the end an idle leaf had 2,099 bytes a second, against 1,991 at 250 nodes, and the largest vote had 99 bytes.

- The first run ended in "events multiply". Each step of a daemon left a dead alarm in the timeline. An alarm now reuses its events.
- With joiners that fetched the whole log, one replacement took 376 s of CPU, and each would have taken longer.
- Relays sorted the ring at every roster change, and worked out two keys bit by bit for each comparison: 6% of the run.

## What still grows

- Every daemon receives and stores 8 bytes of request id for each attach in the job.
- The coordinator remembers 65,536 outcomes, so in a larger launch every node that still waits sends its attaches again after each
  65,536: about ten times the traffic for 1,280,000. A floor for each node would end that, but it must
  survive a node's change of seat, or a request could be applied twice.
- The coordinator weighs all open testimony at every step, which shows when thousands of nodes die at once.
- Records of dead processes and seats are never dropped.

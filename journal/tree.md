# A tree with no agreed shape

**Problem.** 2,550 daemons must all vote, nobody may have more than about 100 peers, and any
connected majority must find itself even when every relay is on the other side of a cut. The first
design gave each daemon a parent and standby parents, and had orphans move.

| Option | Why not, or why |
| --- | --- |
| Orphans climb to the nearest live ancestor, as in ERA | By count: with half the nodes gone, the root adopts about 1,000. And an orphan can't tell a dead parent from a dead coordinator. |
| A shape agreed through the log | The tree is needed to elect whoever would agree on it. |
| Hand each *arc* of a ring to any member that answers | The fan-out stays bounded whatever dies, nothing needs agreement, and any daemon can be the root. Chosen. |

Only the third was built. Keys were at first seat numbers times the golden ratio. Positions in a list would
shift every boundary at each join and reopen every link, and random keys give uneven arcs.

The origin hands over its own arc too. Serving it would give the root 39 children in place of 16,
and would make the coordinator a relay whose death also breaks the tree for the election.

## Blocks of neighbours

The golden ratio put every link between two racks, and on 128 real machines between two machines, whose
tunnels use the machines' one core. So each of a repair's waves cost every core some 40 tunnelled
messages. Blocks of 16 consecutive seats now stay together (`546a494`), which by count leaves about a
quarter of them.

| A crash until all have rebuilt; median and worst of 20, ms | Golden ratio (`d88dcbd`) | Blocks (**kept**) |
| --- | --- | --- |
| 128 machines, alternating | 89, 137; 92, 151; 94, 197 | 73, 172; 69, 110; 65, 86 |
| One machine, alternating; medians, with the other changes since `5209861` | 63, 57, 58 | 59, 57, 64 |
| The same for 40,000 readers of 'latest' | 42, 36, 40 | 40, 43, 49 |

That gain comes from neighbours sharing a machine. A cluster with a machine for each node keeps only the
smaller one of staying under one switch, which was not measured. I feared that a rack's loss, which now
takes whole blocks with their relays, would be slower to mend: it took 1,037 to 1,177 ms against 1,030 to 1,167.

A block was at first as large as the fan-out. That failed 43 of 30,000 simulator seeds, since a daemon with
no log knows no settings, and cut the ring differently from its parent.

## Detection rides on the same waves

Standing observers, three for each node at five probes a second, would cost 30 events a second on
every idle daemon. A cold wake-up measured 60 to 75 us here, so that is twice the budget of 0.1% of
a core. So the beat's *alive* bitmap is the detector, and observers are called in only for a node
that is late. They pass on waves, so they are also its standby parents.

## What went wrong

- **Three fixed observers were too few.** In a generated scenario 57 of 126 nodes could not hear a
  given 36. One node's parent and three observers were all among the 36, and it was evicted although
  78 nodes could reach it. I had reasoned about dead observers, not unreachable ones. Two of four now
  change with every beat.
- **Candidates in doubling groups collapsed a busy machine.** Doubling reaches all 2,550 within a
  second. With the cores taken by compilers, the first candidate's wave took longer than that, so
  everyone stood, each with a wave to everyone. Five of seven starts took 28 s or never finished.
  A linear term now caps new candidates at 160 a second, a pre-vote runs for as long as replies
  come, and pings back off. The simulator could not have shown this: it charges nothing for CPU.
- **The pre-vote does not carry the best log.** It was meant to. A daemon simply doesn't give way to
  a candidate with a worse log, which brings the best forward with no hand-over message.
- **Relays remembered the last six beats**, routine or not. A flood of reads would have pushed out
  the beat that a slow daemon was still answering, and so hidden its reply. Found by reading; the two
  kinds are now kept apart.

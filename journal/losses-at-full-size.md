# Losses at full size, before and after the kernel's evidence

The question was what probing a node's kernel, flow control and one scheduler gain together at 2,500
nodes, and what they cost. These runs do not separate the three. Each had a 32-core virtual machine to
itself. Where both columns have three runs, the two commits took turns on one machine. Old figures in
brackets are from earlier runs on other machines. Times are in ms.

| Case | f5c6c0a | New |
| --- | --- | --- |
| A node loses power, medians of ten | 1,046, 1,041, 1,036; worst 1,089 | 676, 668, 680; worst 741 |
| The coordinator, median of 15 | 1,272 | 677 |
| A rack, from its last death | (1,037 to 1,177) | 698 to 700 |
| A cabinet | (1,106) | 1,183, 1,144 |
| A node under a stalling coordinator | (17,700, another scenario) | 1,032 to 1,434 |
| A node in a flood of writes | (20,000 or never, another scenario) | 692 to 865 |
| A cut heals | (1,610 to 1,670) | 1,123 |
| A process crashes, medians of 20 | 64, 65, 66 | 69, 70, 76 |
| A storm, medians of ten | 44, 43, 47 | 46, 45, 46 |
| Two blackouts, from the last start | 1,673, 1,412, 2,409 | 2,309, 1,717, 1,823 |
| Their versions; their peers | 2, 2, 4; 38 to 45 | 4, 5, 4; 60 to 70 |
| First meeting | 1,380 to 1,730 | 1,690 to 2,340 |
| Idle CPU, median daemon, % of a core | 0.073, 0.067, 0.067 | 0.072, 0.076, 0.071 |
| Idle memory, MiB | 5.8 | 6.2 to 6.3 |

So a node's loss is a third quicker and the coordinator's nearly twice as quick. A crash costs about
5 ms more, a start about 0.3 s more, and an idle daemon perhaps 7% more, though those ranges overlap.

## Why 600 ms is missed

The verdict comes 556 ms after the first unanswered beat, which follows the death by 50 ms on average.
Repairing and meeting take 70 ms on this machine. That sums to 676, as measured. The goal is out of
reach here without a shorter beat, which costs idle CPU, or a shorter ride-through.

## What is not explained

- With a ride-through of 150 ms a few deaths in a hundred take twice the median. The death at 10.196 s
  of `short-ride` ended in a burst of two versions in both runs, on two machines. A busy host was the first
  guess; the repeat points to the victims' places in the tree.
- The cabinet gained nothing. Its runs had two and three elections.
- `hard/blackout.toml` passes, but on both commits its two cuts count as one burst: the first restart
  has not settled when the second cut comes, 5 s later. Played with the first cut alone (`speed/loaded-blackout.toml`), the new code
  replaced the dead after 5.8 s and had not settled after 14.7 s, with a second election, 5,953 refusals
  and 113 peers. `empty-folders`, which has no load, takes 1.8 s.
  Then both commits played it in turns: 7.5 and 6.6 s before, 8.3 and 7.0 s now. The first guess was the
  250 changes a second, but with 5 it took 7.8 s before and 8.9 s now. So the slowness is old, and the reads
  are the next suspect. Peers are worse now: 101, 39 and 84 before; 164, 117 and 169 now.
  Then each load was played alone, once, at low priority on a machine that also ran tests, so only the contrast counts.
  With no load the job settled in 2.9 s. With 'latest' alone it took 10.6 s; with exact lookups alone it had not settled after
  13.2 s, and with changes alone not after 14.0 s. So it is not the reads in particular; see the last section.

A death during a launch, a reboot as the word of death, and a joined node's attach were not timed.

## The drill multiplied the load

The checker counted 0.4 million operations in the blackout with no load, and 21 million with 5,000 'latest' a second. That led to
the drill. A host offers the job's rate times its share of the live processes, and that count rose only when all hosts had been
launched. After a total power cut it was 0 for seconds, and every host that had started drew calls at the whole job's rate.

The count now rises before the launch, so the load is below the stated rate until the last host runs. A model that did not write
the change checked it. Three runs then settled in 7.9, 7.6 and 3.6 s, with 71, 67 and 70 peers and no refusal, on a machine that
also ran tests. They were not alternated with the old drill. This corrects the test and gains nothing in the product.

Two things still stand. Under the accidental flood the job took over 10 s, refused calls on the majority's side, and reached 169
peers, where the old code reached 101; no scenario offers that flood on purpose yet. And 7.9 s is still far above the 2.9 s with no load.

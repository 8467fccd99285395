# Repairs and meetings on runs

Lists were stored as runs, but a repair expanded, compared and hashed each one, and a meeting counted id by id. `bench-repairs` runs the
planner and real relays through one death and its meeting. The coordinator took 1 ms at 40,000 processes, 5 to 11 at 262,144, and 37 at 1,536,000.

Figures are microseconds on two cores of a very busy virtual machine, where one case varies twofold between runs. The network and the
disk are left out. Only "After" is CPU time; the rest is by the wall clock.

## Each change by itself

Ranks are in blocks on 2,048 nodes of 128. Each row has those above it.

| Change | Part | Before | With it |
| --- | --- | --- | --- |
| Holes are found by runs, splices written directly, unions inherit holes, digests are chained, and leases end by words | Planning | 3,500 to 11,300 (striped too) | 470 to 510 |
| Meetings count words of 64 ids | Meeting | 1,430 to 1,770 | 198 |
| | A Beat that tells of a stuck one | 750 to 880 | 43, and kept until the next arrival |
| Relays join runs, and find awaited nodes by words | Meeting | 198 | 137 |
| | Busiest relay | 124 to 275 | 84 |
| Spares are counted by runs | Planning | 454 | 154 to 271 |
| Interleaved runs are counted together | Meeting, ranks dealt to nodes in turn | 1,520 | 472 |
| A view keeps its totals and its unions' lineage (measured alone) | 1,000 small publishes among 16,384 sets | 1,311,000 | 8,700 |

A process's index of an aged list of 1,536,000 had four bytes for each rank. It now has 28 for each run.

## The coordinator, planning and meeting together

| Layout | Before: 2,500 × 16 | 2,048 × 128 | After: 2,500 × 16 | 2,048 × 128 | Ratio | 12,000 × 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Blocks | 1,104 | 10,775 | 304 | 477 | 1.6 | 2,563 |
| Every other rank | 914 | 4,939 | 242 | 370 | 1.5 | 1,669 |
| Each node split between two sets | 1,402 | 7,696 | 408 | 552 | 1.4 | 3,054 |
| Ranks dealt to nodes in turn | 1,045 | 5,478 | 380 | 649 | 1.7; 2.3 in another run | 4,088 |
| 3,072 scattered spares | 1,993 | 7,951 | 1,146 | 1,531 | 1.3 | 2,470 |

The busiest relay takes 60 to 330 at the first two sizes, at ratios of 1.3 at most (1.9 and 2.1 in two earlier runs), and up to 570 at the third.
A daemon applies the entry in under 65 at every size. That did not follow the job before either.

## The digest

A polynomial hash in `RunTree` would have kept the digest a function of the list alone. It needs a cache in every node, and a mark in the log
so that readers don't compare two kinds. But no reader works a digest out: `pset_set_stamp` mixes it with the version, and the history asks
only whether it differs from the last version's. So a version's digest is now a hash of the one before and of the splices. It stays when
the list does, across an upgrade too, and no format changed. The price is that equal lists reached by different ways have different digests.
The launcher compared two worlds' digests, and [must hash their lists itself](bugs/set-changed-back-hides-a-failure.md).

## What is left

- **One step for each word of 64 ids**, in `holders_of` and in counting, and one for each run and each node with spares. By reading, those make the growth to
  12,000 nodes. Intervals of ranks would avoid the words, but cost a search for each run of an aged list. They were not built.
- **A union is merged rank by rank** if a parent that shrinks drops a member whom a later parent replaces. Its new place depends on all ranks before it.
- **A publish** expands the sets that it edits, and their unions. One that names spares logs each by itself, so it can't place 1.5 million at once.
- **An overdue meeting**, and a vacancy of a rank that never came, still walk a list. A repair still visits every set.
- **`Silence::beat`, `LeaseGrantor::take_grants` and `Coordinator::evict_retired` walk the nodes.** They don't grow with the processes, and were not measured.

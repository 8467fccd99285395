# The log holds resolved changes

## The problem

A crash has to become a new version of a few sets on 2,550 daemons and in every process. If the log
held requests ("process 17 died"), each daemon would search the sets, pick the spare and merge the
unions itself. With all of them on 32 cores, 100 us of that on each adds 8 ms to a recovery.

## The choice

The coordinator makes every choice (`Planner`) and logs only its result: splices, ids, outcomes.
Replicas have no policy to agree on, and an old log means the same under a later one.

Medians of 99 crashes in a job of 40,000, from a throwaway single-threaded driver with warm caches, on
a 32-core machine that was busy with other builds. Where runs
differed, both are given.

| Sets | Plan, once | Decode and apply, on each daemon | Entry |
| --- | --- | --- | --- |
| Two blocks and their union | 0.65 ms | 7 us | 131 B |
| The same, in random order | 0.4 to 0.65 ms | 6 to 11 us | 131 B |
| Two blocks and 21 unions of them | 3.3 to 5.8 ms | 34 to 68 us | 1.1 kB |
| Also 1,000 random sets of 256 | 1.1 ms | 22 us | 436 B |
| The same, all in the union | 1.9 ms | 27 us | 438 B |

The first column is what every daemon would otherwise pay. Replacing 208 processes at once took
1.5 ms to plan and 0.3 ms to apply, or 7 ms and 2 ms with the 1,000 sets. Applying 41,800 attaches
took 1.9 ms and 763 kB, and decoding them 7 ms. From version 40,000 to version 100,000 of the 1,000
sets, the heap did not grow by a KiB.

## What follows from it

**The planner is plain, and the replica is not.** The planner expands each changed set into a vector,
edits it, merges unions from scratch, and finds the splices by comparing old with new. Repair, publish
and nested unions thus share one path, with no rule for how a parent's splice maps into a union. Its
price is the third row: about 150 us for each full-size union. Replicas keep B-trees of runs that
share nodes between versions.

**It plans on its own copy of the directory**, made once a term (0.9 ms), to which it applies each
change with the replicas' code. A later request in a batch sees the earlier ones, and a change that a
replica would refuse stops the coordinator before it is logged.

**A vacancy remembers whose it was.** It is stored as the dead process's id with the top bit set. A
union then keeps it once, as it would any member, and a new coordinator can see which vacant ranks one
spare must fill together, with no table beside the lists.

**A repeated request is judged against the last outcome in the log**, not against the new term's first
entry. Daemons repeat their requests as soon as they hear of a coordinator, before they have applied
that entry, so the stricter floor would drop exactly those.

**The start-up limit counts from the first attach**, not from `pset init`. Otherwise a launch that
came a minute after the daemons would find all of its ranks given up on.

## History costs a spike

An old version is rebuilt by walking back to a whole list, which is logged every 32 versions. For a
list of over 1,024 runs it is every 96, because that entry is large: 225 kB for the random job above,
and 1.1 to 1.5 ms on each daemon in place of 6 to 11 us. It falls on whichever repair makes that
version. Logging the whole list later, in an entry of its own, would move the cost off that repair;
it was not built. Such a list is now logged in excerpts; see [the blackout](blackout.md#whole-lists).

## Wrong guesses

- The plan of a lone crash was expected to take 0.4 ms, and took 0.7. With the allocator told to keep
  its pages it took 0.39 ms: the rest is page faults on 160 kB temporaries. Merging unions without
  copying their parents won back only a tenth.
- A property test of `parse_ranges` crashed, and the fault was the test's: `RC_ASSERT(a || b)`
  evaluates both sides.

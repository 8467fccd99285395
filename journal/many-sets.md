# Many sets

**Goals.** 500 changes a second over many sets with the full job on one machine; repairs among them within twice the unloaded median; and no
repair that holds the coordinator's loop for longer than the election timeout. The first two are not met.

## What 500 changes a second would cost

`scenarios/speed/busy-sets.toml` offers them. One run with `--nodes 1200` on 16 shared cores, which scales the rate to 240, took 64 a second. It
refused 71% at once, and the others waited 1.9 s. Repairs took 148 ms in the median of loaded and unloaded together, and 538 ms at worst,
which was the first under load. The unloaded ones were slow too, at 119 to 246 ms.

This is an estimate for the full job on 32 cores, from 65 us [a wake-up](wake-ups.md), about 4 us to apply a change, 1 to 2 us for a `pset_wait`, and
eight full rounds a second.

| Work | Each second | Cores |
| --- | --- | --- |
| Daemons wake twice a round | 41,000 | 2.7 |
| Each node's OS process wakes once a round | 20,000 | 1.3 |
| Each daemon and OS process applies each change | 2.6 million | 10 |
| The drill's processes each wait for every view | 20 million | 20 to 40 |

So the goal is out of reach while every process takes every view, as the drill's do. Without that it needs 14 cores, and the
[scheduler](scheduler.md) gives bulk a third of the 32.

**Wrong guess:** that needless wake-ups were the main cost. They are a thirtieth of it. A process that only calls `pset_check` is never woken, and one in
`pset_wait` has asked for every view. Waking by set would spare only those that are blocked in a meeting, so it was not built. It needs a call that
waits for one set, and a replica that leaves other sets' changes unapplied until it is asked for them.

In the profile the drill's own reading of 1,000 names in each view was the largest part of the callers' time, along with the sort that listing a view needs.

## A huge repair

4,000 deaths in 200 shuffled sets of 40,000 make 720,000 splices and an entry of 11 MB. The floor is about 100 ms to plan: a few passes over
8 million ranks, and one allocation and one encoding for each splice. Milliseconds of CPU from `bench-changes`, one run each on a busy machine:

| Step | Plan | Apply |
| --- | --- | --- |
| Before | 842 | 408 |
| Many rising splices rebuild the list in one pass; one replaced member skips the search for a gap | 547 | 196 |
| The change is not encoded just to measure it; irregular lists expand without a branch for each run | 403 | 141 |

Three later runs, on a busier machine, planned in 424 to 584 ms and applied in 155 to 219.

Logging only who replaced whom would make the entry 200 times smaller. Every daemon would then search the sets, which the log's
[resolved changes](resolved-changes.md) are meant to spare them.

## The 513th repair

No repair of a shuffled list [logs it whole](blackout.md#whole-lists), and a unit test holds that. Two attempts to time the 513th failed. Crashes 0.2 s
apart were merged into bursts. After 500 quick publishes the job never came to rest, and the crashes that followed took 563 ms in the median and
1.4 s at worst. I suspect the drill's readers, which were working through 500 shuffled views, but did not show it.

# Bounding the time that a change holds the event loop

One change that deleted 4,096 of 16,384 sets caused an election in 5 of 5 runs. Each deletion went through
every set to find the unions. `bench-changes` was written to look for others of the kind, and found worse.
These are milliseconds of CPU for the longest batch, from one run each on a busy machine; the same case
varied by up to a factor of two between runs.

| Case | Before | After | What did it |
| --- | --- | --- | --- |
| Delete 4,096 of 16,384 sets | 961, refused | 38 | A draft indexes unions by parent, once |
| Create 4,096 intersections among them | 9,825, refused | 33 | Only descendants of changed sets follow |
| 500 small changes at once | 171 | 36 | A batch has a budget of effort |
| 100 refused intersections of 200 large sets | 4,251 | 66 | Refused changes spend that budget too |
| A death under unions of 4,096 sets | 1,864 | 57 | A limit on all unions' parents |
| A death under unions of 32 equal sets | 534 | 26 | A limit on the ranks that they merge |
| Take 1,000 out of each of 200 large sets | 322 | 95, refused | Effort counts splices and new versions |
| A death among 16,384 sets | 7 | 9 to 21 | The price of the index |

Effort used to count only slots, and only for one publish. But names cost far more than slots, a batch
holds many requests, and a repair can't be refused, so what it may have to do must be limited when the
unions are made. A layout in a stored log is not held to the new limits.

Planning on another thread would bound the loop's time whatever the change. It was not built: repairs
would still queue behind the change, every daemon would still have to apply it, and the planner would stop
being a pure step that the simulator can replay. A clock in the planner has the last fault too.

What remains is a repair that is itself huge. 4,000 deaths in 200 shuffled sets refill 800,000 ranks, and
take 773 ms to plan and 355 ms to apply. Splitting that into epochs would show half a repair. It was later [shortened](many-sets.md#a-huge-repair).

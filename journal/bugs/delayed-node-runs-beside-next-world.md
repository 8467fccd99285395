# A node behind a growing delay ran beside the next world

- **Cause.** Hearing beats kept its ranks running. The delay grew so slowly that no beat looked late, and its eviction waited in the same queue.
- **Fix.** [A lease](../two-way-lease.md) counts from no later than its beat's start.
- **Test.** The simulator's fault "fill a queue", with the planted bug `lease-from-arrival`. On real daemons, 0 of 12 tries with a delay of 2 s now overlap.

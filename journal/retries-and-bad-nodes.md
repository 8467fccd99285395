# Failed restarts and bad nodes

A frozen node's file lock failed one restart, and that ended the job. So did a node that killed every rank, beside an idle spare.
The options below were weighed by argument, and not measured.

## Retries

The time for retries runs from the first failure, and not from the fault: a model may initialise for ten minutes before it
meets the lock. A retried failure casts no suspicion on its node. If it did, a stale lock would swap rank 0's node, the swap
would count as a new fault, and a program that always fails would walk through every spare.

## Keeping the pool

| Rule | Why not, or why |
| --- | --- |
| One swap for each rank between checkpoints | A program that crashes now and then still drains a node whenever three crashes fall together, all month |
| Give back a rank's former node when it is blamed again | Bounds the loss only by the number of ranks, and does nothing for a health check that fails everywhere |
| A suspect is the last spare to be used | Chosen. The job never waits for a spare because of a suspicion |

That alone would loop when every node fails the check, as each freed suspect takes the next one's place. So when a swap finds no
spare, all suspects are freed and swaps rest for an hour. The rest is only the coordinator's memory: a successor tries once more.

A suspect of the first seconds asks again for the process timeout, since spare nodes' launchers may attach after the first world meets.

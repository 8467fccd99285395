# A far node that could send but not hear went late

- **Found by** a model tester of the core: after 5.9 to 9.9 s in 10 of 18 cuts, with round trips of 40 to 160 ms. Without latency it takes about 5 s, the process timeout.
- **Cause.** The time between two beats counted towards the timeout only if a beat had found its quorum in it. With such round trips the next beat often goes out first, and that time was dropped.
- **Fix.** It counts with the next beat, up to two intervals of it.
- **Wrong guesses.** Full TCP windows, and the node's own messages, which do end the watches on it but not this count.
- **A first fix** kept one such sum for all nodes, and so charged a node for a beat that it had answered. `ADaemonStarvedByItsNodesLaunch…` caught that.
- **Not taken.** Counting every beat that finds a quorum at last. After a stall of the network, a node would be charged for beats from before its last answer.
- **Test.** `Paths.AFarNodeThatCannotHear…`, seen to fail without the fix.

## Why it still takes the process timeout

Take a node that hears nothing, and one whose way in has a queue of 3 s. For those 3 s both send the same messages and answer no probe. A slow link is no excuse for an eviction, so no verdict may come sooner.
To ignore such a node's own messages would evict both, and was not built. `test_open_fault[ANodeThatCannotHear]` is the first run, and `SlowLinks.ANodeWhoseWayInHasAQueue…` the second.

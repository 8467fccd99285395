# A warning that came while a restarted world started up was lost

- **Found by** a model tester of the clients, with a handler that is set right after `MPI_Init`.
- **Cause.** A warning was held back only until the node's ranks had been started. They died of it, and the next world was not warned.
- **Fix.** A node owes a warning to its ranks in the next world if one of its own died of it, or the rank that all nodes blame did.
- **First attempt.** It counted only a node's own ranks, and its test failed once in five with three nodes. A node that hears of another's
  death first kills its ranks, and never learns their status. That race was not seen again in 36 runs, but ranks that outlive the warning show the same gap every time.
- **Test.** `test_a_warning_that_a_starting_rank_has_died_of_reaches_the_next_world`. Its case with three nodes and one victim was seen to fail with the first attempt.
- **Cost.** Such a warning still costs a restart, which counts as a crash.
- **Not built.** Holding it back until a rank has a handler would keep it from one that waits in `sigwait`.

# A warning that came while a restarted world started up was lost

- **Found by** a model tester of the clients, with a handler that is set right after `MPI_Init`.
- **Cause.** A warning was held back only until the node's ranks had been started. They died of it, and the next world was not warned.
- **Fix.** A warning of which a rank has died is owed to the node's ranks in the next world.
- **Test.** `test_so_does_one_that_a_starting_rank_has_died_of`. Its form with three nodes was seen to fail without the fix, as was the tester's script.
- **Still open.** With three nodes on busy cores the test failed once in five runs with the fix, so that case is expected to fail. The cause was not found;
  a guess is that a node kills its ranks before they have died of the warning.
- **Cost.** Such a warning still costs a restart, which counts as a crash.
- **Not built.** Holding it back until a rank has a handler would keep it from one that waits in `sigwait`.

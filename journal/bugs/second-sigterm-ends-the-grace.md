# A second SIGTERM to `pset run --mpi` cut the ranks' grace to 2 s

- **Found by** a model tester of the clients. A scheduler signals the batch script's process group, and the script's `trap` passes the signal on.
- **Cause.** Any signal ended the wait for the launchers, and what was left was killed.
- **Fix.** Only SIGINT ends it at once. Another signal ends it after twice `--grace`, which only a launcher that waits for its reader outlives.
- **Test.** `test_a_second_sigterm_takes_none_of_the_grace`, seen to fail without the fix.
- **Cost.** SIGTERM takes that long to end a `pset run` whose output nobody reads.

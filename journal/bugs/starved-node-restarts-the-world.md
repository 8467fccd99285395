# A starved daemon or launcher restarted a sound world

- **Showed as** "a node was out of touch", with nobody evicted: at the start of 40,000 ranks on one machine, and in tests on a host that stole CPU.
- **Causes.** A launcher killed MPI ranks when its daemon found no majority for 1.4 s, [guessing](outage-breaks-the-resumed-world.md) that connections had broken.
  And a launcher that had slept for 0.6 s took the blame for any rank's failure, so a failing program was run again, and retried for two minutes.
- **Fix.** A stop ends no world, since ranks have meanwhile learnt to report broken connections. A sleep excuses a failure only if it has stopped ranks for 5 s.
- **Test.** `test_an_mpi_world_goes_on_after_most_daemons_have_stalled`, seen to fail; `OnlyALongSleepOfTheLauncherExcusesAFailure`.
- **Checked** with MPICH 4.0, Open MPI 4.1 and 5. Four nodes lost all packets, their carriers or their routes for 7 s, and ranks entered their first or second barrier just then.

  | Of those 18 runs | Went on | Restarted | Ended | Hung |
  | --- | --- | --- | --- | --- |
  | Before | 0 | 16 | 2 | 0 |
  | After | 12 | 4 | 2 | 0 |

- **Left.** In the two that end, Open MPI finds no route and aborts on every node before any is out of touch. A library that neither reports a break nor fails needs `--progress-limit`.

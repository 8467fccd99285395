# A rank that exited with an error cost other ranks their lives

- **Found by** a model fixer, in PRRTE 3.0.14's source, while looking for the cause of [`mpirun`'s hang](mpirun-deadlocks-at-exit.md).
  With 4 ranks, one `exit(1)` had the last rank killed at work, and two had the whole job killed.
- **Cause.** `mpirun` adds such a rank to its count of ended ones twice, and ends the job when the count is full. It
  reports the exit with an event that Open MPI does not ask for, so sends to that rank waited too. An abort is no better.
  The library's own ways out, and an evicted rank's, were such exits.
- **Fix.** `crash.cpp`: while the job goes on, those exits and aborts end in SIGKILL. `deaths.cpp` asks for the event as well.
- **Test.** `test_a_failed_rank_costs_no_other_its_results`, `test_a_send_fails_if_its_receiver_exits_with_an_error`.
- **Cost.** Such a rank's status is only printed, and `mpirun` exits with 0 where it gave that status.
- **On the way.** A tester showed that an exit before the first rebuild was missed. It now counts from `pset_mpi_open`.
- **Then,** for `_exit`, a wrapper's status and an exit before `pset_mpi_open`, which the library can't turn into signals: once it has heard of one, ranks that exit after the
  job's end tell each other through PMIx, and stay until all have. So the count can't fill while one is at work. The same goes for a rank with an error of its own then.
  The `_exit` case, `test_a_wrapper_that_passes_a_death_on_costs_no_rank_its_results` and `test_ranks_that_all_fail_after_the_end_keep_their_results_and_the_status` fail without it.
  It was also played on three nodes under Slurm. Such ranks wait for a frozen one, as `mpirun` does.
- **Open.** What a wrapper does after its program is out of the library's reach. A rank that exits before the job's end can't stay, since pset must see it go.
  The count lies in `mpirun`, and the status is the wrapper's, so all that a rank could do is kill its wrapper, which is the same loss.
- **Failed attempt.** `mpirun --runtime-options error-nonzero-status=false` stops the double count: the wrapper's test passed, and `mpirun` did not hang. But it then tells nobody of such an exit.
  A healthy rank that sent to the dead one killed itself after 15 s, and `mpirun` never exited when all ranks failed after the end: three tests failed that pass without it.
  The library can't supply the event. pset's sets don't tell a death from a freeze, and `mpirun`'s table of a node's ranks takes a live rank there to ask.
- **Since.** The library [no longer runs under `mpirun`](../mpi-without-mpirun.md). What is called open here went with it, and so did its tests.

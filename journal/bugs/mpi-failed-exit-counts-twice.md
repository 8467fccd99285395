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
- **Open.** An earlier exit keeps its status, since pset may know nothing of that rank. `_exit` and a wrapper's exit are out of the library's reach. `mpirun`'s `error-nonzero-status=false` would, by its source, stop the
  double count, but also the event.

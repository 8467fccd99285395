# `mpirun` sometimes never exits

- **Found by** a test of `MPI_Abort` that hung once. With five jobs on four busy cores it showed in 4 of 53 runs, and in
  5 of 27 with the last release.
- **Cause.** It waits for a mutex in its own `cleanup_job`, after every rank has exited and pset's job has ended with
  the right status. By its source, [counting failed ranks twice](mpi-failed-exit-counts-twice.md) can end the job twice, and so free it twice.
- **Fix.** That takes two errors among the last exits, so only one rank now gives `mpirun` its status. Ranks that fail after the job's end
  wait for each other, and all but the first die of SIGKILL. An abort that finds the job ended does so if another's error shows within a second.
- **Test.** `test_mpirun_exits_after_all_ranks_have_aborted`: that play hung in 6 of 40 runs on busy cores, and now in none of 80. All tests wait for `mpirun` again.
- **Open** for wrappers that exit with an error, since they turn a signal into a status again.
  `test_mpirun_exits_after_all_wrappers_have_exited_with_an_error` is expected to fail. It has the count fill three times in one turn of `mpirun`'s loop, which hangs it in many runs,
  and crashes it every time once freed memory is overwritten. The [attempt with `error-nonzero-status=false`](mpi-failed-exit-counts-twice.md) cures this too, and failed for other reasons.
- **Since.** The library [no longer runs under `mpirun`](../mpi-without-mpirun.md). What is called open here went with it, and so did its tests.

# `mpirun` sometimes never exits

- **Found by** a test of `MPI_Abort` that hung once. With five jobs on four busy cores it showed in 4 of 53 runs, and in
  5 of 27 with the last release.
- **Cause.** It waits for a mutex in its own `cleanup_job`, after every rank has exited and pset's job has ended with
  the right status. By its source, [counting failed ranks twice](mpi-failed-exit-counts-twice.md) can end the job twice, and so free it twice.
- **Fix.** None there. `pset wait` has the status, and the Slurm script does not wait for `mpirun` beyond its grace. The
  tests wait for `mpirun`, but where a rank exits with an error only for the ranks.
- **Open** for a job that ends in failure. Turning those exits into signals too would have `mpirun` exit with 0 for it, which
  is worse. `test_mpirun_exits_after_all_ranks_have_exited_with_an_error` is expected to fail, but seldom does.

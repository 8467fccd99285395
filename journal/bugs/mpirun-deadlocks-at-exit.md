# `mpirun` sometimes never exits

- **Found by** a test of `MPI_Abort` that hung once. With five jobs on four busy cores it showed in 4 of 53 runs, and in
  5 of 27 with the last release.
- **Cause.** It waits for a mutex in its own `cleanup_job`, after every rank has exited and pset's job has ended with
  the right status. That is within Open MPI's runtime, and out of the library's reach.
- **Fix.** None there. `pset wait` has the status, and the Slurm script does not wait for `mpirun` beyond its grace. The
  tests now wait for every rank to exit, and not for `mpirun`.

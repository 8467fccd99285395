# A wrapper's `tee` or `xz` was killed with output unwritten, and the job ended with 0

- **Found by** a model tester of the clients, with no fault: `exec > >(tee log)` lost lines in 4 runs of 6, and `xz` in all.
- **Cause.** Bash does not wait for such a filter, and the warden killed all that was left once the node's last rank had exited.
- **Fix.** Processes that read from a pipe, and their children, have `--grace` to finish. The rest is killed first, since it may hold the pipe open.
  That holds for a rank that fails too, whose last words are in the pipe.
- **Test.** `test_a_wrappers_filter_passes_on_all_output`, seen to fail in all six cases, and the two after it.
- **Cost.** A filter that never ends delays the job's end by the grace, and makes its status 74.
- **Found in the fix** by the same tester. A slow reader of the launcher's output used up the grace, and `cat` on a named pipe was no filter
  (`test_a_filter_may_wait_for_a_slow_reader` and the case `named-pipe`, both seen to fail). Then a monitoring loop with `$(...)` passed for a
  filter, and cost the grace and status 74; a pipe from a process's own descendants no longer counts (`test_a_helper_that_reads_other_pipes_is_no_filter`).
- **Not built.** Waiting for all that holds a rank's output, as `mpiexec` does, would make every forgotten monitor cost the grace, which is a day under Slurm.

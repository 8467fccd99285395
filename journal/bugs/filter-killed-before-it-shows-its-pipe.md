# A filter was killed before its pipe had been seen, and the job ended with 0

- **Found by** the fixer, by reading. With `nice cat fifo >log &` and a one-line result, 2 of 20 jobs of 12 ranks lost a log.
- **Cause.** The rank can open, write and exit before the reader gets a core to return from `open`. A reader may also open and close its pipe between two looks.
- **Fix.** Unless the world is being killed, a process that does not sleep is spared until it has had 0.5 s of a core in its life.
- **Test.** `test_a_filter_may_have_its_pipe_open_only_for_a_moment`, seen to fail without the fix, and `test_a_filter_may_wait_for_a_core_to_open_its_pipe`, in one run of three.
- **Cost.** A busy leftover lives for up to 0.5 s more. One that hangs on a disk takes the grace, and gives 74.
- **Not built.** Sparing the shell that waits for a filter, as in `(cat fifo | xz >part; mv part log) &`. It looks like `while :; do cat fifo; done &`,
  which would then cost every job its grace and status 74. The manual tells such a wrapper to `wait`.

# A hung mount blocked the launcher, and with it the job

- **Found by** a model tester. One node's mount of the program's folder hung. Its sound ranks were stopped, and it was never replaced.
- **Cause.** The launcher's loop opened each rank's executable at every look, and the library's thread kept its slots alive. After a restart, `exec` hung and
  nothing timed that.
- **Fix.** A thread reads each program once, and the loop waits 50 ms for it at most. Slots beat only from the loop. A node whose start makes no step for four
  process timeouts asks for a spare, and leaves after `--stall`.
- **Cost.** A launcher that is busy for a whole process timeout is replaced. If every node's `exec` takes over 20 s, swaps restart the world until the spares
  are used up.
- **Test.** `test_a_hung_mount_stops_no_rank_that_does_not_need_it`, `test_a_launcher_whose_loop_is_blocked_is_replaced`,
  `test_a_node_whose_input_hangs_gives_way`, `test_a_bad_node_costs_no_job[restarted-hung_mount-*]`.
- **Behind a wrapper.** Until `MPI_Init`, or for `--init-limit`, a thread looks each second for a process that sleeps on in one lookup of a path. That counts as a start that makes no step, if
  [the whole rank waits](helper-on-a-hung-mount-swaps-its-node.md). `test_a_hung_mount_behind_a_wrapper_costs_no_job` shows it. A later hang takes `--progress-limit`.

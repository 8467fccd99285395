# Old ranks ran on when the backstop could not see them, or could not run

- **Found by** a model tester and a review.
- **Showed.** With no free descriptor on a frozen launcher's node, its rank wrote beside the next world. So did ranks for a moment, after every thread of their node had been held.
- **Cause.** Only the backstop stopped ranks, and it found them by opening files in `/proc`.
- **Fix.** A kernel timer kills `pset-fuse` 25 ms after the lease, and the pipe that closes with it sends SIGSTOP to every tied group. That needs no file, and reaches groups behind `hidepid`. A timer in each rank was rejected unbuilt: it needs a thread to renew it, which breaks `unshare` in wrappers.
- **Given up.** A VM that is paused with its clocks can't tell a pause of a microsecond, after which its ranks must go on, from one of a minute, after which they must not. If its clocks catch up, the fuse's death races the ranks. Only the store can refuse such a write.
- **Test.** `test_ranks_stop_in_time_though_pset_can_open_no_file` and `test_ranks_stop_in_time_though_no_process_of_pset_runs`.
- **Cost.** One more process on each node, which wakes ten times a second, and two descriptors for each group.

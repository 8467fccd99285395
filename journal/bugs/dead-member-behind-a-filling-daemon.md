# A dead member stays while its emptied daemon never catches up (partly open)

- **Found by** a model tester of [the fix for slow snapshots](slow-snapshot-evicts.md), which most likely brought it: before, the member went after 6 to 10 s, and so did live ones.
- **Showed as** a member still in its set after 60 s, with a link of 1 Mbit/s, a snapshot of 0.7 MB, and a log that filled a third of the link. Without the logging it goes after 17 s.
- **Cause.** A daemon to which a snapshot or its next entry is arriving counts as well, without a limit. [A laggard](laggard-on-a-busy-link.md) can be in that state for good, and can't report the death.
- **Tried.** Only the first snapshot excused it, not a later one that took its place. With the link 56% full the member then went after 15 s, but at a third it stayed, in 2 of 2 runs. Taken out.
- **Fix.** A daemon with an empty log passes for alive only while a program is connected to it, since the excuse is for their sake. The tester's member now goes after 8 to 9 s.
- **Tests.** `test_a_dead_process_goes_though_its_emptied_daemon_never_catches_up`, which failed before, and `SlowLinks.ADeadProcessDoesNotWaitForTheSnapshot`.
- **Beside a live program** the daemon [named no missing process](laggard-keeps-its-dead.md), in case a claim was unread. It now looks whether one is. `SlowLinks.AProcessThatNeverComesBackGoesThoughItsNeighbourIsBack` failed before.
- **Still late.** The dead then go two process timeouts after the first snapshot, which took 8 to 21 s in eight runs. So `test_a_dead_process_beside_a_live_one_goes_though_its_daemon_lags`, which allows 30 s, failed in two of them.
  To count the time before the snapshot would evict a stopped process sooner than promised after a time without a majority.
- **Since** [a laggard has one sender](laggard-on-a-busy-link.md#one-sender-at-a-time), the dead went after 15 to 18 s in six runs, and after 19 to 30 s in four without.
  The wait for the snapshot stays. `test_open_fault[ADeadProcessBeside]` shows it every time, and replaces that test.

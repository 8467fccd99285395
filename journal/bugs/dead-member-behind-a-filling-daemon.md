# A dead member stays while its emptied daemon never catches up (partly open)

- **Found by** a model tester of [the fix for slow snapshots](slow-snapshot-evicts.md), which most likely brought it: before, the member went after 6 to 10 s, and so did live ones.
- **Showed as** a member still in its set after 60 s, with a link of 1 Mbit/s, a snapshot of 0.7 MB, and a log that filled a third of the link. Without the logging it goes after 17 s.
- **Cause.** A daemon to which a snapshot or its next entry is arriving counts as well, without a limit. [A laggard](laggard-on-a-busy-link.md) can be in that state for good, and can't report the death.
- **Tried.** Only the first snapshot excused it, not a later one that took its place. With the link 56% full the member then went after 15 s, but at a third it stayed, in 2 of 2 runs. Taken out.
- **Fix.** A daemon with an empty log passes for alive only while a program is connected to it, since the excuse is for their sake. The tester's member now goes after 8 to 9 s.
- **Tests.** `test_a_dead_process_goes_though_its_emptied_daemon_never_catches_up`, which failed before, and `SlowLinks.ADeadProcessDoesNotWaitForTheSnapshot`.
- **Still open** if another program is connected, which `test_a_dead_process_beside_a_live_one_goes_though_its_daemon_lags` shows. The daemon can't name the dead before it has the log, and evicting its whole node would take the living too.
  A laggard whose first snapshot had come in time [kept its dead as well](laggard-keeps-its-dead.md).

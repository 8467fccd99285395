# A process that outslept its daemon got `UNKNOWN`

- **Found by** a model reviewer, in [the fix for the job's end](end-was-a-timer.md).
- **Cause.** A daemon stays for 15 s at most. If the stopped process had missed more than the board's ring holds, the outcome of its last meeting or change was then only in the node's log.
- **Fix.** Each process shows in its mailbox how far it has read. A daemon that parts copies all later entries to the board, which outlives it.
- **Wrong at first.** The copy began with the farewell. A model tester of the fix showed that with a node lost this is the daemon's last turn, and that `pset down` comes sooner.
  It now begins at the job's end (`test_a_sleeper_learns_its_meeting_held_if_its_waiting_daemon_is_stopped`, seen to fail before).
- **Second fix.** That left `UNKNOWN` if the daemon was killed or restarted first, or the sleeper had missed over 32 MiB. The library now reads the rest from the node's log,
  if that is its job's and agrees with the last entry that it knows. The copy stays, for a disk that is behind and a directory that the next job has taken.
- **Left.** If both fail, as with a killed daemon and a full disk, the node has the outcome nowhere, and no daemon is left to ask.
- **Tests.** `test_a_process_that_outsleeps_its_daemon_learns_that_its_meeting_held` and `test_a_process_that_outsleeps_two_daemons_learns_that_its_meeting_held`. Each case was seen to fail without its fix.
- **Cost.** 32 MiB of addresses, which take memory only when they are used. `libpset` has the log's reader, and is 0.27 MB larger. Its calls wait while it reads.

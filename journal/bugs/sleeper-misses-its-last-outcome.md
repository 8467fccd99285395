# A process that outslept its daemon got `UNKNOWN`

- **Found by** a model reviewer, in [the fix for the job's end](end-was-a-timer.md).
- **Cause.** A daemon stays for 15 s at most. If the stopped process had missed more than the board's ring holds, the outcome of its last meeting or change was then only in the node's log.
- **Fix.** Each process shows in its mailbox how far it has read. A daemon that parts copies all later entries to the board, which outlives it. So the library need not read the log's format.
- **Wrong at first.** The copy began with the farewell. A model tester of the fix showed that with a node lost this is the daemon's last turn, and that `pset down` comes sooner.
  It now begins at the job's end (`test_so_it_does_if_a_daemon_that_waits_for_a_lost_node_is_stopped`, seen to fail before).
- **Left.** `UNKNOWN` remains the answer if that daemon was killed before it parted, or the node's longest sleeper missed over 32 MiB before the outcome.
- **Test.** `test_a_process_that_outsleeps_its_daemon_learns_that_its_meeting_held`, seen to fail without the fix. Its cases with a killed daemon and with over 32 MiB are expected to fail.
- **Cost.** 32 MiB of addresses, which take memory only when they are used.

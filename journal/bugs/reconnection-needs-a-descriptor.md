# A process at its file limit could not reconnect

- **Found by** a model tester.
- **Showed as** an eviction after a daemon's restart.
- **Cause.** A lost connection freed five descriptors, and a new one needs six for a moment.
- **Fix.** The mailbox's file stays open.
- **Cost.** One more descriptor for each daemon.
- **Tests.** `test_a_process_at_its_file_limit_finds_a_restarted_daemon`.

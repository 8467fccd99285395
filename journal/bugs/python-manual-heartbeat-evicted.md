# With a manual heartbeat, Python was evicted while it waited

- **Found by** a model tester of the connectors. Any wait of over 5 s in `rebuild()` did it.
- **Cause.** libpset counts a thread in a blocking call as alive, and Python only starts and polls.
- **Fix.** Its wait gives the heartbeat.
- **Test.** `test_a_wait_is_a_sign_of_life`.
- **Cost.** None.

# Signals in a row were dropped

- **Found by** a model tester.
- **How it showed.** A loop signalled 40 sets while one daemon restarted. All commands gave 0, and 8 ranks got nothing.
- **Cause.** The directory kept only the last 32 requests.
- **Fix.** It keeps each rank's last request for each signal.
- **Cost.** None.
- **Test.** `test_no_signal_is_lost_among_many_while_a_daemon_restarts`, seen to fail.

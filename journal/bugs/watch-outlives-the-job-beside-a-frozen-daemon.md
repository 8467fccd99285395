# `pset watch` outlived the job beside a frozen daemon

- **Found by** a model tester.
- **Showed as** a silent watch, long after the job's other daemons had gone.
- **Cause.** It looked at the others only while its own daemon answered, and needed that daemon for their addresses.
- **Fix.** It keeps the roster, and surveys those hosts while its daemon is paused.
- **Cost.** It fetches the roster at its start and after each change of seats.
- **Test.** `test_a_watch_beside_a_frozen_daemon_lasts_as_long_as_the_others`.

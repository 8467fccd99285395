# A pause spent the patience of a `pset wait` without a daemon

- **Found by** a test: `test_wait_outlasts_a_pause_with_or_without_its_daemon` failed 2 times in 15 under CPU jitter.
- **Showed as** status 1 and "no daemon answers", though two paused daemons were there.
- **Cause.** A paused daemon shows only once a call has stood for 0.8 s, which is at the fifth look. A look in which the command was paused counted for up to 1 s, so a short patience ran out first.
- **Wrong at first.** It was put down to daemons that leave 1.5 s after the end. They stay for 15 s when a node's daemon is dead.
- **Fix.** The first eight looks without a daemon count for no more than their usual 250 ms.
- **Test.** `test_wait_spends_no_patience_on_pauses_in_its_first_search_for_daemons`, seen to fail without the fix.
- **Cost.** A starved `pset wait` gives up as many as six looks later.

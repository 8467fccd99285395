# `pset_check` said `UNCHANGED` 2.5 s into a cut

- **Found by** a model tester of the clients' record, once, on busy cores. A model tester of the launcher then showed it at will, with a daemon that dies 0.85 s into a cut.
- **Cause.** Five things added to the node timeout. A coordinator on the small side beat on. The span grew with the patience for elections. The 1.5 timeouts for a
  frozen daemon ran from its last turn, not from its last majority. A coordinator's count left out its own stalls. And a daemon that woke in a cut believed its own beats,
  or those that had waited in its socket, for another second, however long it had slept.
- **Fix.** `Touch` keeps the real time at which a majority was last heard, and everything counts from there. After a stall nothing counts until a 'latest' has been answered.
- **Wrong at first.** The first fix took off only the coordinator's lateness, left 1.2 to 1.8 s, and wrote that into the manual.
  A model tester broke the second in three ways. On a bare majority a cut of 480 ms was reported, since the coordinator stepped down just before TCP's second retry; it now stays for two election timeouts.
  A relay that woke passed old beats to its children; one that is out of touch now needs a 'latest' too. And with a short node timeout a restart of the coordinator was reported.
  The same tester then showed that a 'latest' of over a second was out of date on arrival and called for the next, for ever. Its answer now vouches for the last beat too.
- **Fixed later,** though first taken to be beyond that: [a stalled relay's beats](stalled-relay-keeps-children-in-touch.md), and [short node timeouts](short-node-timeout-is-not-kept.md).
- **Tests.** `tests/unit/sim/touch_test.cpp`. They replace a system test that timed the same by the real clock.
- **Cost.** An election of over a node timeout now rolls the job back even where delays had lengthened the patience. One 'latest' after each long stall or outage.
  It also brought out [rollbacks under packet loss](packet-loss-rolls-the-job-back.md).

# `pset_check` said `UNCHANGED` 2.5 s into a cut

- **Found by** a model tester of the clients' record, once, on busy cores. A model tester of the launcher then showed it at will, with a daemon that dies 0.85 s into a cut.
- **Cause.** Five things added to the node timeout. A coordinator on the small side beat on. The span grew with the patience for elections. The 1.5 timeouts for a
  frozen daemon ran from its last turn, not from its last majority. A coordinator's count left out its own stalls. And a daemon that woke in a cut believed its own beats,
  or those that had waited in its socket, for another second, however long it had slept.
- **Fix.** `Touch` keeps the real time at which a majority was last heard, and everything counts from there. After a stall nothing counts until a 'latest' has been answered.
- **Wrong at first.** The first fix took off only the coordinator's lateness, left 1.2 to 1.8 s, and wrote that into the manual.
- **What can't be had.** With a node timeout under 2.5 election timeouts, beats and elections are too slow both to tell within it and to ride out half of it. The ride-through wins, as it always has.
- **Tests.** `Touch.*` in `tests/unit/sim`; five of them fail without this. They replace a system test that timed the same by the real clock.
- **Cost.** An election of over a node timeout now rolls the job back even where delays had lengthened the patience. One 'latest' after each long stall.

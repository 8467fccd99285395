# A long election timeout delayed `OUT_OF_TOUCH`

- **Found by** the model that fixed [the default](short-node-timeout-is-not-kept.md), which left this.
- **Cause.** With an election timeout of over 0.4 node timeouts, an outage within the ride-through may not be mended within the node timeout. So the report was put off by 1.25 times the excess.
- **Fix.** The election timeout is cut to 0.4 node timeouts: by `pset init`, which says so, and as a log is read, for jobs that earlier releases began. The longer span is gone, also from the launcher's lease.
- **Given up.** To refuse such a setting would have broken scripts that work, and done nothing for old logs.
- **Tests.** `test_a_long_election_timeout_does_not_delay_that`, seen to fail without the fix, and `ACutIsReportedInTimeThoughAnEarlierReleaseSetALongElectionTimeout`.
  `test_no_world_starts_beside_ranks_that_rare_beats_keep_in_touch` now has a longer node timeout, so that its beats stay as rare.
- **Cost.** Whoever wants rare beats must give a long node timeout too.

# The last world got no grace, and a failed world counted a restart too many

- **Found by** the tests of what each world has for itself.
- **Showed.** `pset end --world` killed the ranks of the job's last world at once. A world that failed at its first start showed 1 restart.
- **Cause.** One entry ended that world and the job, and with its set deleted the launcher took its ranks for an old attempt's.
  Launchers agree on a failure at the next version's meeting, which was counted though it starts no rank.
- **Fix.** The lease of the last attempt that met lasts beyond the job's end. A failure that launchers log takes that meeting off the count.
- **Tests.** `test_a_world_that_an_operator_ends_gets_through_its_last_fence` and `test_each_world_has_its_own_figures`, both seen to fail before.

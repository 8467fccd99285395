# Two failures are misordered if the packed clock wraps between them (open)

- **Found by** a model tester of the clients, by reading, and shown by another with a shifted wall clock: status 7 for 42.
- **Cause.** Launchers agree on the least of one 63-bit value each. It has 28 bits for the time, which wrap every 71 minutes. Of two failures 0.1 s apart, the second is blamed once in 43,000 times.
- **No fix within that value.** Any clock of a fixed width wraps somewhere, and a world has no longest life. Coarser ticks would make that rarer, and a floating-point age would end it, but both tie failures that are close, which is far commoner.
  The values are brought before the version on which they meet exists, so there is no recent time that all share and could count from.
- **Not built.** A second meeting with a shifted clock, when the least time is just after a wrap. Each meeting on a version counts as a world, in the log and in `PSET_RESTARTS`.
- **Test.** `test_failures_are_ordered_across_a_wrap_of_the_clock`, which is expected to fail.

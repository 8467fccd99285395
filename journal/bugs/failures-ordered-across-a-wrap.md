# The second of two failures gave the job its status

- **Found by** a model tester of the clients, by reading, and shown by another with a shifted wall clock: status 7 for 42.
- **Cause.** Launchers agreed on the least of one 63-bit value each. Its 28 bits of time wrapped every 71 minutes, and came from each node's own clock.
- **No fix within that value.** Coarser ticks or a floating-point age tie failures that are close. The values are brought before their version exists, so there is no recent time to count from.
- **Fix.** An arrival has an order beside its value. The order has the precedence and the whole time, and is never logged; the value has the whole ending.
  Beats carry the coordinator's time. A node takes the least age of eight as its clock's lead, unless the round trip can explain it.
- **Rejected.** The time at which arrivals reach the coordinator: a node arrives only when its last rank is gone, so that measures the slowest kill.
- **Tests.** `Ending.FailuresAreOrderedAcrossAWrapOfTheClock`, and `test_the_first_failure_gives_the_status_though_anothers_clock_is_behind`.
- **Left.** A lead below two round trips and 1 ms is not corrected, nor is any in a coordinator's first eight beats. A lag is.

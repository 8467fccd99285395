# The second of two failures gave the job its status

- **Found by** a model tester of the clients, by reading, and shown by another with a shifted wall clock: status 7 for 42.
- **Cause.** Launchers agreed on the least of one 63-bit value each. Its 28 bits of time wrapped every 71 minutes, and came from each node's own clock.
- **No fix within that value.** Coarser ticks or a floating-point age tie failures that are close. The values are brought before their version exists, so there is no recent time to count from.
- **Fix.** An arrival has an order beside its value. The order has the precedence and the whole time, and is never logged; the value has the whole ending.
  Beats carry the coordinator's time. A clock's lead is at most a beat's age, and at least that age less the round trip in the lease's grant.
  A node moves its estimate only into those bounds, so it has one before its ranks may run. A new coordinator carries the last one's clock on.
- **A first fix** took the least age of eight beats. It missed leads below two round trips and 1 ms, and any in a coordinator's first eight beats.
- **Rejected.** The time at which arrivals reach the coordinator: a node arrives only when its last rank is gone, so that measures the slowest kill.
- **Tests.** `Ending.FailuresAreOrderedAcrossAWrapOfTheClock`, and `test_the_first_failure_gives_the_status_though_anothers_clock_is_behind`.
- **Left.** A lead is underrated by the fastest way back, and a lag by the fastest way there. No exchange of messages does better: a clock that is ahead by *d* shows just as
  a way there that is longer by *d* with a way back that is shorter by *d*. A restarted daemon knows no lead until its first grant.
- **Cause and effect.** A kill always comes before an exit, a broken connection after it, and an abort by the MPI library counts as 0.15 s later. So only a rank's own exit or abort can overtake
  its cause, and only if it follows within that error. pset sees none of the program's messages, so it can't tell that from two unrelated failures. The status is a real failure's, and never 0.

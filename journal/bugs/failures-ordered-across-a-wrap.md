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
- **A second cause.** An exit was dated when its launcher heard of it, so a launcher without a core lost to a failure that the exit had caused, even with one clock.
  An MPI program now dates its own report (`RankProgram.AnExitCountsFromItsCall…`). So do an abort and a script's failure (`test_a_scripts_failure_comes_first_though_its_launcher_hears_of_it_last`).
- **Left.** A lead is underrated by the fastest way back, and a lag by the fastest way there. No exchange of messages does better: a clock that is ahead by *d* shows just as
  a way there that is longer by *d* with a way back that is shorter by *d*. A restarted daemon knows no lead until its first grant.
- **Cause and effect.** A kill always comes before an exit, a broken connection after it, and an abort by the MPI library counts as 0.15 s later. So only a rank's own exit or abort can overtake
  its cause, and only if it follows within that error. pset sees none of the program's messages, so it can't tell that from two unrelated failures. The status is a real failure's, and never 0.

## Holding a failure back

An effect would come later than any clock's error if its cause stayed hidden for that long. Neither way was built, since by reasoning each gives a worse answer, and also where clocks agree.

| Way | What it breaks |
| --- | --- |
| Sleep in the last exit handler | The program's other threads run on, after its destructors. They can crash, which restarts a failing job, or commit a checkpoint of the state that it gave up on |
| Leave the sockets to a child that sleeps | The node's other ranks must live as long, or their sockets tell. They read a dead peer's memory meanwhile, and a crash comes before every exit |

With clocks that agree to *s*, the estimate is never further off than *s*, since it moves only into true bounds. So PTP or NTP narrows the case further.

# A real-time rank could starve its own heartbeat

- **Found by** a model tester of the core, from reading. The eviction was not played, since it would take a shared core from everyone.
- **Cause.** The library's thread inherited `SCHED_FIFO` and the rank's priority, so on one core it got no turn while the rank computed.
- **Fix.** It takes the next priority, or becomes an ordinary thread if it may not.
- **Test.** `Threads.ARealTimeProgramDoesNotKeepTheLibrarysThreadFromItsCore`, which fails without it. No cost.

# A failed program gives status 0 if its launcher hears of it before the rank's start

- **Found by** a test, once, under injected pauses: `test_a_first_programs_early_failure_counts_while_the_second_runs`.
- **Showed as** status 0, though a wrapper's first program had exited with 3 beside its second.
- **Cause.** The warden names a rank's first process on one socket, and programs report on another. A report that came first was judged without that name, so the program did not count as the wrapper's.
- **Fix.** The first process announces itself on the reports' socket before its `exec`, so no report can overtake that.
- **Elsewhere.** Two more rules ask who the first process is: whether it tells of its children, and whether a suspect is a monitor. The same fix covers them.
- **Test.** `test_a_failure_counts_though_the_program_is_heard_before_its_ranks_start` holds the launcher from its order until the program runs.
- **Cost.** One datagram for each start of a rank.

# The drill blamed the library for a stalled machine

- **Showed as** `minority_refuses` in `test_random_scenarios_pass`, on a host that stole CPU.
- **Cause.** A refusal is ready after 1.5 s, and the promise of 2 s holds for a caller that gets a core within 0.5 s. The checker took that for granted.
  It does time from the call, and only inside a cut that was surely in force. On 3 cores, seed 1's slowest refusal takes 1.68 s (p99 1.53 s), against 1.65 s in 0.4.0.
- **Fix.** Each host measures for how long it had no core after the 1.5 s: by the kernel's run delay, and by an alarm of its own, which also sees a stolen core. A refusal that takes over 2 s must come within 1.6 s plus that time.
  With a third of one core taken in spells of up to 0.9 s, two runs of seed 2 had 34 late refusals, of up to 2.36 s. Less that time, none took over 1.50 s.
- **Not measured,** and so not excused: a stall of the library's thread while it holds the lock, and a core that is stolen while the caller runs.
- **A second cause.** A starved drill ended with "no round began", since an event that waited for a round got only 0.1 s after the last strike. It now gets the time that a repair may take.
- **Tests.** `StarvationTest`, `Checker.ExcusesALateRefusalOnly…`, `test_a_strike_waits_for_a_meeting_that_begins_after_the_scenarios_end`.

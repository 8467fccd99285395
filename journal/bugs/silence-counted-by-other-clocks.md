# A process's silence was counted by other clocks

- **Found by** model testers of liveness, of the library and of the clients' record.
- **Showed as** an idle job that evicted itself with a process timeout of 100 ms; as a suspension that evicted everyone if the election timeout was long, or if heartbeats were
  manual; and as a manual heartbeat that was evicted just after `pset release`.
- **Causes.** A pulse was stamped before the step in which it came, and a step could be half the election timeout. The library counted up to 1 s of each suspension, and on through a hold.
- **Fix.** A step is at most an eighth of the process timeout, and pulses are stamped after it. The library counts 1/64 of the timeout for a suspension. The desk believes
  it only once its own watch has run for a timeout since a hold or a time out of touch.
- **Not enough at first.** The idle job still evicted itself, 100 ms after it began. The daemon had put off its next look at heartbeats by the default timeout's interval,
  before it knew the job's. It now works the interval out at each wake-up.
- **Tests.** `tests/unit/desk/silence_test.cpp`, `tests/unit/daemon/local_server_test.cpp`, and `Touch.SuspensionsDoNotUseUpTheTimeoutOfAManualHeartbeat` in `tests/api`.
- **Cost.** With a process timeout under 1.6 s a daemon with processes wakes eight times in each. A hang is caught up to one timeout later after an outage or a daemon's restart. Not measured.

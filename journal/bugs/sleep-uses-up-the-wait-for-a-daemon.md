# A sleep used up the wait for a daemon

- **Found by** the model that mended the job's end, from reading.
- **Showed as** `UNREACHABLE` from `pset_wait` or `pset_rebuild` at the moment of waking, if the process was stopped for 10 s while its daemon was restarting. The new daemon might be running by then.
- **Cause.** The 10 s went by real time, and the caller's thread could wake before the one that reconnects.
- **Fix.** A sleep is taken off that count, by whichever thread notices it first.
- **Tests.** `test_a_sleep_does_not_use_up_the_wait_for_a_daemon`, which fails without it, and `ClientTest.ASleepIsNoPartOfTheWaitForADaemon`. No cost.

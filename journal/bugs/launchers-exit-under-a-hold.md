# A slow restart of daemons under `pset hold` made their launchers exit

- **Found by** a model tester.
- **Cause.** `--patience` and `--stall` counted under a hold.
- **Fix.** Neither counts while the daemon's last word was that the job is held. The launcher says once what it waits for.
- **Cost.** A launcher that never hears of the release stays until it is signalled.
- **Test.** `test_launchers_outlast_a_slow_restart_of_daemons_under_a_hold`.

# A slow restart of daemons under `pset hold` made their launchers exit

- **Found by** a model tester.
- **Cause.** `--patience` and `--stall` counted under a hold.
- **Fix.** Neither counts while the daemon's last word was that the job is held. The launcher says once what it waits for.
- **Cost.** A launcher that never hears of the release stays for 60 times its `--patience`. It can't tell that from a slow restart.
- **Test.** `test_launchers_outlast_a_slow_restart_of_daemons_under_a_hold`.
- **Found in the fix** by a model tester: at first it stayed for ever (`test_a_launcher_that_never_hears_of_a_release_leaves_in_the_end`).

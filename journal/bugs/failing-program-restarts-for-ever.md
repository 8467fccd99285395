# A program that failed at once was restarted for ever

- **Found by** a model tester of the launcher, on a slow file system.
- **Cause.** Starting ranks blocked the launcher, which took that for a sleep, and put the failure down to it. Nothing counted
  such restarts.
- **Fix.** The warden starts ranks while the launcher runs on. A failure that is excused counts towards the twenty crashes.
- **Test.** `test_a_failure_is_no_outage_though_ranks_are_slow_to_start`. It fails on the programs of 0.3.0.

# A wrapper that hung in `cd` or `mkdir` hung the job

- **Found by** a model tester. So did `[ -x` and `readlink`.
- **Cause.** The list of lookups lacked those calls.
- **Fix.** It has the common calls that take a path.
- **Test.** `test_a_hung_mount_behind_a_wrapper_costs_no_job`.

# A shell behind flock hid a missing model

- **Found by** a model tester.
- **Showed as** 0 for `flock FILE sh -c './misspelt; echo done'`.
- **Cause.** Only shells, `timeout` and `time` were known to pass a command on.
- **Fix.** A `sh -c` is a wrapper if its command is one of its parent's arguments.
- **Cost.** Such a shell reads one file in `/proc`.
- **Test.** `test_what_may_hide_a_failure_gives_0_only_if_the_wrapper_is_trusted`.

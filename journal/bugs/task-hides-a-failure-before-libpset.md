# A task's wrapper hid a program that never loaded libpset

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0 for a missing program, or a failed import.
- **Cause.** Only processes with libpset counted.
- **Fix.** If none has had it, the first failed command is the task's. SIGPIPE, SIGTERM and `pset` itself don't count.
- **Cost.** A task that never uses libpset, and tolerates a failure, needs `--trust-wrapper`.
- **Test.** `test_no_wrapper_hides_a_failure_before_libpset_is_loaded`.

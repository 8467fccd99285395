# A task's wrapper hid a program that never loaded libpset

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0 for a missing program, or a failed import.
- **Cause.** Only processes with libpset counted.
- **Fix.** If none has had it, a command that a shell can't start is the task's failure, and so is that of a shell's Python. Another interpreter's looks like `grep`'s, and does not count.
- **Cost.** A task that never uses libpset, and tolerates such a failure, needs `--trust-wrapper`.
- **Test.** `test_no_wrapper_hides_a_failure_before_libpset_is_loaded`.

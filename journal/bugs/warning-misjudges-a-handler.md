# Warnings killed wrappers, and missed a program

- **Found by** a model tester.
- **Showed as** the death of a task's wrapper, or a launched ksh, that had a trap on EXIT. A program with one handler for all signals was never warned.
- **Cause.** Tasks went by `/proc` alone. The launcher took any handler that SIGILL had already for a library's, and ksh sets SIGILL's last.
- **Fix.** Tasks get the same reports. A shell's handlers are judged again at SIGILL's, and a launched program's one handler for all signals is warned [with `--warn-wrapper`](warning-reaches-a-crash-handler.md).
- **Cost.** Ksh with a trap on EXIT gets a warning only with `--warn-wrapper`: a further trap makes no system call.
- **Test.** `test_a_warning_does_not_kill_a_wrapper_that_has_a_trap_on_exit`, `test_a_warning_goes_to_ksh_only_if_it_is_asked_for`, `test_a_program_with_one_handler_for_all_signals_is_warned`.
- **Left.** Without the flag, nothing tells such a handler from one that ends the process. `test_one_handler_for_all_signals_is_warned_without_a_flag` is expected to fail.

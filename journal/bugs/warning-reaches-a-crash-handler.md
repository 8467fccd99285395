# A warning killed a program with a linked-in crash handler

- **Found by** a model tester, after [a fix](warning-misjudges-a-handler.md).
- **Showed as** the job's end with the handler's status. And ksh's warning was held back without a word.
- **Cause.** Any handler in the executable was taken for the program's own. A static library's for crashes and a program's one for all signals make the same calls, and differ only once they have run.
- **Fix.** That rule is undone. The launcher holds a warning back from such a handler, as from ksh's, and says once that `--warn-wrapper` sends it. A task's supervisor says so for ksh.
- **Cost.** A launched program that gives one function to SIGILL and then to a warning needs that flag.
- **Test.** `test_a_warning_spares_a_linked_in_crash_handler_and_says_so`, `test_a_warning_goes_to_ksh_only_if_it_is_asked_for`, `test_a_task_says_that_it_holds_back_a_warning_from_ksh`.

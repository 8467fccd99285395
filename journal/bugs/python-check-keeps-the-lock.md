# Python's `check` waited with the interpreter lock

- **Found by** a model tester.
- **Showed as** all threads standing still for two node timeouts after a pause.
- **Cause.** It was listed among the calls that never wait.
- **Fix.** It releases the lock.
- **Cost.** Beside a busy Python thread, a check waits for that thread's turn.
- **Tests.** `test_pythons_other_threads_run_while_a_check_waits`.

# The library's thread kept a process alive

- **Found by** a model tester.
- **Showed as** a rank that stayed for ever after `pthread_exit`, and ignored SIGTERM.
- **Cause.** The thread never returned.
- **Fix.** It ends with the last link, and starts again at the next attach. A handle that is never detached still keeps it.
- **Cost.** None.
- **Tests.** `test_a_process_ends_with_its_own_last_thread`.

# An exit with 151 passed for SIGURG, and `MPI_Abort(-1)` for 1

- **Cause.** Any status from 129 to 159 counted as a signal, and any code beyond a byte became 1.
- **Fix.** A signal is named only if it killed a process. A code is quoted whole, and its low byte is the status. See [the rules](../the-launchers-rules.md).
- **Test.** `test_a_status_is_not_taken_for_a_signal`.

# A quick exit at SIGTERM cost the other ranks their last commit

- **Found by** a model tester.
- **Cause.** With the MPI library, a rank waits in `exit` for its launcher's own signal. It did so only if the library's handler had seen the signal, and not under the program's.
- **Fix.** The preloaded library stands in front of the program's handler, as it does for tasks, and tells the MPI library.
- **What was rejected.** A wait at every exit of a program with a handler would delay each crash. A wrapper that the MPI library puts around the handler can't be hidden from a program that chains or restores handlers, and would then call itself.
- **Test.** `tests/cases/clients/quick-exit-at-sigterm-costs-the-last-commit`.

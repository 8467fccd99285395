# A task that broke off at a signal passed for finished

- **Found by** a model tester. The job got 0.
- **Cause.** The preloaded library missed a stop that the program took by `sigpending`, by a handler from `sigset`, `sysv_signal` or `bsd_signal`, or as SIGINT.
- **Fix.** It follows all of those. SIGHUP is left out, since programs use it to read their settings again, and would lose their 0.
- **Test.** `tests/cases/clients/task-that-polls-for-sigterm-passes-for-finished`.

# A rank's own children got its node named as slow

- **Found by** a model tester.
- **Cause.** Linux credits nobody with the time of children whose parent ignores SIGCHLD, so that time passed for another process's.
- **Fix.** No other process is blamed while one of the job's ignores that signal.
- **Cost.** Such a job's node is not named for a real intruder either.
- **Test.** `tests/cases/public/own-children-make-a-node-slow`.

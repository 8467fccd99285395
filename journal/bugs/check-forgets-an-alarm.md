# `pset_check` could go back from `CHANGED` to `UNCHANGED`

- **Found by** two model testers, by reading. The window is a daemon's restart between an alarm and its entry. It was not reproduced, and has no test.
- **Cause.** The check's fast path asked only the board whether an alarm stands, and a restarted daemon's board has none.
- **Fix.** The link remembers the alarm that it had when it took the new board. That is one more load in each check; not measured.

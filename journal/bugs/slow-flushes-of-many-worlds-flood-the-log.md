# Slow flushes of many worlds flooded the log

- **Found by** a model tester.
- **Showed.** 96 waiting writers added 7.5 to 9.3 KB a second to every node's log, for good.
- **Cause.** Each writer of each world renewed its claim once a second, with an entry.
- **Fix.** Claims need no renewals: see `lost-writer-holds-up-the-restart-for-a-minute.md`.
- **Test.** `tests/cases/scale/slow-flushes-of-many-worlds-flood-the-log`. It now measures 0 bytes a
  second.
- **Cost.** None.

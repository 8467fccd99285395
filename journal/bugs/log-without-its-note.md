# A job shelved its own log when the file `job` was missing

- **Found by** two model testers, of storage and of the operator's tools.
- **Showed.** A named job that was restored from `log` and `archive`, or that met one EIO on `job`,
  started empty, and `ocean@1` was given out again. With an empty `job`, as a full disk left it, the
  next job took the log for its own.
- **Cause.** The name was only in `job`. A missing one was read as an unnamed job, and a damaged one
  as the newcomer's.
- **Fix.** Log format 5 names the job in a record. The first entry was the other candidate, but an
  upgraded log could never have gained the name there. An old log with no note goes by its roster. A
  read error fails the start, and moves nothing.
- **Test.** `test_folders.py::test_the_log_alone_says_whose_it_is`, seen to fail without the fix.
  `Upgrading.AKillAtAnyStepLeavesAWholeLog` covers formats 1 to 4.
- **Cost.** A new format, which older releases refuse.

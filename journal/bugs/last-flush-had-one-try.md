# The last flush had one try

- **Found by** two model testers.
- **Showed.** The folder gave errors for a second at a job's end, and all launchers left with the
  final state in memory. In the other case one flush failed while a world waited for a spare, and
  none was ever tried again.
- **Cause.** `FlushState::is_settled` took one failure for final. `KeptWorld::sweep` then freed an
  ended world's copies too.
- **Fix.** The debt stands until a launcher logs `FlushGivenUp`. One does so only when flushes have
  failed for `--flush-limit`, when a later job has the folder, or when no live node has some rank's
  files.
- **Test.** `tests/cases/public/brief-error-loses-the-last-checkpoint` and
  `tests/cases/keep/failed-last-copy-flush-is-never-retried`.
- **Cost.** A job whose folder stays full now holds its nodes for 10 minutes before it gets 74.
  Three system tests that relied on the single try now give `--flush-limit 5s`.

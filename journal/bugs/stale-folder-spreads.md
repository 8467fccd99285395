# One missed folder gave its log to all emptied daemons

- **Showed.** A rerun under the same name could not begin until every folder had been cleared again.
- **Cause.** An empty daemon copied the log of whoever answered first.
- **Fix.** It copies [only a run that can get a quorum](../which-run.md).
- **Test.** `test_one_missed_folder_does_not_spread_to_the_emptied_ones` fails on 0.4.0.

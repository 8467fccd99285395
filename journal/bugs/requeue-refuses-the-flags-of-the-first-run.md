# A requeue refused the flags of the first run

- **Found by** a model tester.
- **Showed.** Once the only worlds with a `progress_limit` had finished, the next run refused `--progress-output` with 2.
- **Cause.** Launchers checked their flags against a layout from which the finished worlds had been deleted.
- **Fix.** The log's first entry has the whole layout, and only the directory leaves the finished worlds out.
- **Cost.** None.
- **Test.** `tests/cases/worlds/requeue-refuses-the-flags-of-the-first-run`.

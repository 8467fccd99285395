# A requeue forgot a finished world's `keep`

- **Found by** a model tester.
- **Showed.** Worlds that were started `--like` a finished one got no `$PSET_KEEP` in the next run.
- **Cause.** The launcher made a keeper only if a world of the shortened layout had `keep`.
- **Fix.** Launchers read the whole layout.
- **Cost.** None.
- **Test.** `tests/cases/worlds/requeue-forgets-a-finished-worlds-keep`.

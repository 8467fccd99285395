# A misspelt `--program` ran the wrong command

- **Found by** a review, and shown by a model tester.
- **Showed.** `--program analysys=...` was accepted, the world `analysis` ran the command after `--`, and the job got 0.
- **Cause.** Launchers accepted any name, since `pset start` might ask for it.
- **Fix.** They refuse a name that the layout lacks. The layout's `programs` lists those that only `pset start` uses.
- **Cost.** Such jobs need that line in their layout.
- **Test.** `tests/cases/known/misspelt-program-runs-the-wrong-command`.

# Commits after going back counted as no progress

- **Found by** a model tester.
- **Showed.** After a rejection that went far back, five crashes with commits between them ended the
  job.
- **Cause.** Only a number above all earlier ones counted, in `InPlaceMachine` and in `KeptWorld`.
- **Fix.** A rejection or a resume from disk lowers that mark. A trial does not, or a world that
  always crashes at one step would never end.
- **Test.** `tests/cases/keep/commits-after-a-rejection-are-no-progress`.
- **Cost.** None.

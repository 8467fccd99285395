# A rejected suspect came back

- **Found by** a model tester.
- **Showed.** During a trial of checkpoint 20, `pset reject --from 30` succeeded, and the next job
  resumed from 30. By reading, any rejection also reached the disk only once all nodes had read the
  checkpoint before.
- **Cause.** A rejection counted only if it covered the checkpoint that the world ran from, and only
  a resume wrote it.
- **Fix.** A rejection covers the whole list. It is a debt like a commit, and a flush of its own
  writes the index without it, whether or not a world runs.
- **Test.** `tests/cases/keep/rejected-suspect-comes-back`.
  `FlushStateTest.ARejectionIsADebtThatAFlushOfItsOwnPays`, and the flush's simulation.
- **Cost.** Two entries and one index before the world resumes.

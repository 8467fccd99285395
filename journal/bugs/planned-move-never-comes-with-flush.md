# A planned move never came with --flush

- **Found by** a model tester.
- **Showed.** `pset drain A B --after-checkpoint` timed out, although 73 checkpoints were flushed
  meanwhile.
- **Cause.** It waited for a commit by `pset checkpoint`, which `--flush` refuses.
- **Fix.** With `--flush` it moves at the next commit in memory, has that flushed, and returns when
  it is on disk. It does not move while flushes fail. Moving after the flush would have lost the
  work done during it, and left later commits on the drained nodes.
- **Test.** `tests/cases/keep/planned-move-never-comes-with-flush`.
- **Cost.** None.

The first fix let `pset publish --after-checkpoint` go ahead too. A model tester showed that the job
then ended with 2, since no checkpoint fits a world of another size. Such a move is now refused:
`tests/cases/keep/planned-resize-ends-a-job-that-flushes`.

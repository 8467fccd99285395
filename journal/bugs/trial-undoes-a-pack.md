# A trial undid a pack

- **Found by** a model tester.
- **Showed.** A program kept crashing on packed checkpoint 0. The trial went to the replaced run's
  1200, and the job ended with 0 and that run's result.
- **Cause.** The trial took the list's second entry, whatever that was.
- **Fix.** `has_one_before` stops at a packed checkpoint. Trials and a program's rejections go by
  it, and damage does not send a world beyond a pack either. An operator's rejection still may.
- **Test.** `tests/cases/keep/trial-undoes-a-pack`.
- **Cost.** A damaged pack ends the job with 1.

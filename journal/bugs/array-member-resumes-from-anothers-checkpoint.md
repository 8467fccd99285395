# An array's member resumed from another's checkpoint

- **Found by** a review, and shown by a model tester.
- **Showed.** Two members of a job array had one `--flush` folder. The second ended with 0 on the first's data. By the code, a world also resumed under another parameter.
- **Cause.** A resume checked only the size and the roles.
- **Fix.** The first job to use a world's folder labels it with its array index and the world's parameter, and another of either is refused with 2.
- **Cost.** An array that is meant as a chain must set `PSET_ARRAY_INDEX` to nothing.
- **Test.** `tests/cases/known/array-member-resumes-from-anothers-checkpoint`, and `tests/system/launch/test_flush_origin.py`.

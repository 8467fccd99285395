# A skipped seal returned success

- **Found by.** It was known; a model tester showed it.
- **Showed.** One rank lagged by 12 s. `pset keep 2` gave 0 on every rank, and the next world got 1.
- **Cause.** A skip answered like a seal.
- **Fix.** It gives `PSET_TIMED_OUT`, and the command 75. C++ and Python return false, and Fortran without `ierr` goes on, so that a slow rank ends no
  job.
- **Cost.** A program that takes every other status than `PSET_OK` for fatal must allow this one.
- **Test.** `test_a_seal_that_is_skipped_says_so`.

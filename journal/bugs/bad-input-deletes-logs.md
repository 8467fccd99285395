# A mistyped `pset run` deleted earlier jobs' logs

- **Found by** a model tester of the operator's tools.
- **Showed.** Each try exited with 2, and pushed one job out of `previous/`.
- **Cause.** The old jobs were moved before the program or `--wait` had been checked.
- **Fix.** Both are checked first. Some mistakes show only in the attempt, so the oldest job is now
  deleted only once the new one has begun, and a start that failed does not count as a job.
  The first fix kept these beside `previous/` as `previous.older` and `previous.failed`, and a model
  tester showed that it deleted a user's folder of that name. They are in `cluster.starting/` now.
- **Test.** `test_folders.py::test_a_start_that_fails_deletes_no_jobs_log`, seen to fail without the
  fix.
- **Cost.** None.

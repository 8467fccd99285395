# `pset wait` held on to the earlier job's name

- **Found by** a model tester of the operator's tools.
- **Showed.** It failed with "another job has taken DIR" on a healthy job.
- **Cause.** It kept the first note that it read, which the new daemon was about to replace.
- **Fix.** A note binds it only once that job's daemon has answered, or after the 5 s.
- **Test.** `test_folders.py::test_wait_follows_the_job_whose_daemon_takes_an_idle_folder`, seen to
  fail without the fix.
- **Cost.** None.

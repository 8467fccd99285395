# A daemon aborted at the limit of threads

- **Found by** a model tester of storage.
- **Showed.** All three died at their first compaction.
- **Cause.** A worker started its thread at its first job, and nothing caught the failure.
- **Fix.** Threads start with the daemon. If that fails it exits with 1, and says why.
- **Test.** `test_folders.py::test_a_daemon_starts_no_thread_later_that_it_cannot_do_without`, seen
  to fail without the fix.
- **Cost.** Up to two more idle threads in a young daemon. Not measured.

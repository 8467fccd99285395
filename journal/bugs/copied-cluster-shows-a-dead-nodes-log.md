# A copied cluster showed a dead node's short log

- **Found by** a model tester of the operator's tools.
- **Showed.** `pset log` gave only the start, with no warning.
- **Cause.** Only the three logs with the newest times were read.
- **Fix.** Folders that have seen the end come first, and all are read until one shows it.
- **Test.** `test_folders.py::test_a_copy_of_a_cluster_shows_the_log_that_goes_furthest`, seen to
  fail without the fix.
- **Cost.** For a large cluster that was killed, every log is read. Not measured.

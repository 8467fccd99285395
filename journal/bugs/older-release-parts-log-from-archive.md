# A log and its archive ended up on different shelves

- **Found by** a model tester of the operator's tools.
- **Showed.** Release 0.2.0 had shelved a log without its archive. This release then shelved the
  archive with another job's log, and the first job came back empty.
- **Cause.** A move took any `archive` along.
- **Fix.** An archive with the salt of a shelved log goes to that shelf first.
- **Test.**
  `test_folders.py::test_an_archive_that_an_older_release_has_left_behind_goes_to_its_log`, seen to
  fail without the fix.
- **Cost.** None.

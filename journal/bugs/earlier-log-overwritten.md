# A shelved log was overwritten by another

- **Found by** a model tester of the operator's tools.
- **Showed.** A named job without its note went to the unnamed job's shelf, over that job's only
  log.
- **Cause.** The move renamed over whatever the shelf held.
- **Fix.** A shelf that is in use is given a number first. A log whose job is unknown has a shelf of
  its own.
- **Test.** `test_folders.py::test_a_second_log_of_one_identity_does_not_replace_the_first`, seen to
  fail without the fix.
- **Cost.** None.

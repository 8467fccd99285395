# The fix for a missing note kept the port closed while the log was read

- **Found by** a model tester who tried to break the fixes.
- **Showed.** With slow reads a restarted daemon opened its port after 0.9 s, and its live rank was
  evicted.
- **Cause.** Whose log it is was now read from the log, before the port was opened. The test for
  that order had been replaced by one that could not see it.
- **Fix.** A plain socket listens from before the first reading until the real listener takes over.
  So it does while a restart recalls its hosts' addresses, which had always come first.
- **Test.** `test_disk.py::test_the_port_answers_while_the_log_is_being_opened` is back, with a read
  that hangs, and was seen to fail without the fix.
- **Cost.** None.

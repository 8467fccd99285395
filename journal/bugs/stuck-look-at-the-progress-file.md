# A stuck look at the progress file outlived restarts

- **Found by** a model tester.
- **How it showed.** The file's mount hung and was replaced. Every later world passed for hung, and a sound job ended with 124.
- **Cause.** No look began while one was out, and that one never returned.
- **Fix.** Further looks begin while one is out, at growing pauses, and each world starts afresh.
- **Cost.** A thread for each look that is out: about 26 after ten minutes.
- **Test.** `test_a_look_at_the_progress_file_that_never_returns_hides_no_progress`.

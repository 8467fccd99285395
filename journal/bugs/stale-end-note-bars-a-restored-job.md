# A job that was restored from before its end let nobody in

- **Found by** a model tester of the operator's tools.
- **Cause.** The note `ended` made the start mark the folder as contested, and nothing took the mark away.
- **Fix.** The daemon takes the marks for an end back once it is admitted to a job that has not ended. A first try kept their cause in memory, which a restart lost.
- **Not taken.** Believing the log alone. A full disk leaves the note and no end in the log.
- **Test.** `test_a_log_from_before_the_end_goes_on_in_spite_of_the_note`, seen to fail.

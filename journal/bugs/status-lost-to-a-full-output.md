# `pset wait` and `pset run` lost the job's status to a full disk

- **Found by** a model tester of the operator's tools. They exited with 1 in place of 0 or 75.
- **Cause.** The closing line's failure was thrown before the status was returned.
- **Fix.** It is told on standard error, and the status stands.
- **Test.** `test_a_closing_line_that_cannot_be_written_changes_no_status`, seen to fail without the fix.
- **Cost.** None.

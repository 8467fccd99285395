# `pset run` and `pset wait` died of SIGPIPE, and so lost the job's status

- **Found by** a model tester of the newest fixes, with output to a pipe whose reader had gone.
- **Cause.** A failed write was passed over, but the signal came first.
- **Fix.** Both block it. Ranks begin with an empty mask, so they still get theirs.
- **Test.** `test_a_reader_that_has_gone_changes_no_status`, seen to fail without the fix.

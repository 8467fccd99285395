# `pset retire` beside a full disk says that its outcome is unknown (open)

- **Found by** a model tester of the operator's tools. The nodes that stay have no majority, since one of them can't write. Nothing is lost.
- **Cause.** The asked daemon knows only who is late. The coordinator knows who has a vote, and lets the request lapse without an answer. No fix was tried, for lack of time.
- **Test.** `test_retire_says_that_a_full_disk_would_leave_no_majority` is expected to fail.

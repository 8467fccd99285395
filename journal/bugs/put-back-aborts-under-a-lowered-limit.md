# A daemon aborted once its file limit was lowered

- **Found by** a model tester.
- **How it showed.** It had to put its log back, and `dup3` failed.
- **Cause.** The log's descriptor had a number beyond the new limit.
- **Fix.** That is checked before the rename, and costs only the vote.
- **Cost.** None.
- **Test.** `KeptLog.ALoweredFileLimitOnlyDelaysThePuttingBack`.

# A passing ESTALE stopped the job for good

- **Found by** a model tester.
- **Showed.** After 7 s of `ESTALE` on all nodes, every daemon waited for a peer's copy of the log.
- **Cause.** One `ESTALE` counted as a file that was cut short.
- **Fix.** It is an error like any other. Only the path can show that the file has gone. See [the rule](../which-log.md).
- **Test.** `test_stale_file_handles_that_pass_cost_no_log`, `DeadMount.AnOlderLogInItsPlaceIsFilledAnew`.
- **Cost.** A log that another NFS client has deleted is given up after 10 s, and not at once.

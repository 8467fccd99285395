# A voided step's `MPI_Put` or `MPI_Get` landed after the rebuild

- **Found by** a model tester.
- **How it showed.** A third rank was killed during a long transfer. After all had rolled back, 13 MB of the voided step came into the restored array, and the job ended with 0.
- **Cause.** A rebuild waited for freed and buffered messages, but not for one-sided transfers.
- **Fix.** It waits for those too, before it comes to the meeting. One whose connection is closed is ended at the revocation, without waiting for a death, since its zeros must not come later either.
- **Cost.** A rebuild takes as long as the longest open transfer.
- **Test.** `test_no_transfer_to_a_window_outlasts_a_rebuild`.

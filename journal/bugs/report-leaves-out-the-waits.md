# The report left the timeout and the lease out of a recovery

- **Found by** a review, and then shown by a model tester.
- **Showed as** a worst recovery of 2 ms when ranks were away for 0.98 s. The log also said "froze" of a process that a lagging daemon had never seen.
- **Cause.** It counted from the verdict to the meeting. The log has only an upper bound of the wait for a lease, which is mostly cut short.
- **Fix.** A recovery takes in the logged stages before the verdict, and lasts until the leases are over. The coordinator logs when they are. The unseen process has a cause of its own.
- **Cost.** One small entry after each wait for a lease. The figure can be a Beat too long.
- **Test.** `test_a_recovery_counts_the_silence_and_the_lease`, `SlowLinks.AProcessThatNeverComesBackDoesNotWaitForTheRestOfTheLog`.

# Launchers left a job that waited for a quorum

- **Found by** a review of the manual's promises.
- **Cause.** `--stall` counted all time without a lease. After ten minutes every launcher exited, with its checkpoints in memory.
- **Fix.** It does not count while the daemon says that it has no majority. Only ranks that hold a file's lock are still killed then.
- **Cost.** A launcher that is cut off in silence stays until it is signalled, even if the job has ended.
- **Test.** `test_a_launcher_waits_for_a_majority_for_longer_than_the_stall_time`.

# The Slurm script saved the log of a node whose disk was full

- **Found by** a model tester.
- **Showed as** a job's folder with 27 of 200 checkpoints and no end, and at times no good copy anywhere.
- **Cause.** The script chose by modification time, and a daemon on a full disk tries to write twice a second.
- **Fix.** Each of the three nodes copies its log, and the link goes to the one with the last event. The epilog chooses last, since a first try that chose before it cleaned up left folders behind after `scancel`. One more node saves a log that has the end, in case all three disks were full.
- **Cost.** Up to four copies in the job's folder.
- **Test.** `test_it_picks_the_longest_history_though_a_stale_log_was_written_later`.

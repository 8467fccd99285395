# A later job failed if the earlier one flushed while it read

- **Found by** a model tester.
- **How it showed.** The earlier job pruned the index that the later one had chosen. A node said that the folder was not shared, and the job ended with 1.
- **Cause.** A missing index was always blamed on the node's mount.
- **Fix.** A node that sees only a later index asks rank 0's node to look. If that agrees, it takes the run, which stops the earlier job's flushes, and chooses again.
  Without the first step, a job that flushes often could outrun the reader for ever.
- **Cost.** None.
- **Test.** `tests/cases/keep/takeover-fails-if-the-earlier-job-flushes`.

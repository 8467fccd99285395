# Different inputs passed as equal

- **Cause.** The digest covered 64 MiB. A pipe's mark never said that it had ended, and lagged by up to half. An empty input had none.
- **Fix.** Rank 0 gets no byte and no end that the log's mark does not cover. To read beyond a pipe's recording is a mark too, which nothing matches; that replaced a seal.
- **Rejected.** Digesting a file behind the running rank: a node lost meanwhile leaves no record of what it had read.
- **Tests.** The four after `launch_two` in `test_launch_streams.py`.
- **Cost.** Rank 0's launcher reads a file whole, once, before rank 0 starts. Other launchers read 1 MiB at most. Not measured.

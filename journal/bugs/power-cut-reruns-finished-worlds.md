# A power cut reran finished worlds

- **Found by** a review, and shown by a model tester.
- **Showed.** After all nodes lost power, the requeued job ran a finished member again over its result.
- **Cause.** The Slurm script saved the log only when its daemon exited.
- **Fix.** The nodes that save the log also do so within 10 s of a world's finish. The next run reads that copy, and the old log itself if its own first node has one.
- **Cost.** Three nodes list the worlds every 10 s, and copy the log when one has finished. A world that finishes in the last 10 s before a power cut can still run again.
- **Test.** `tests/cases/known/power-cut-reruns-finished-worlds`.

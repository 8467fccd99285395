# A power cut reran finished worlds

- **Found by** a review, and shown by a model tester.
- **Showed.** After all nodes lost power, the requeued job ran a finished member again over its result.
- **Cause.** The Slurm script saved the log only when its daemon exited.
- **Fix.** The nodes that save the log also do so about a second after a world's finish. The first version looked every 10 s, which a model tester found too seldom. The next run reads that copy, and the old log itself if its own first node has one.
- **Cost.** Three nodes list the worlds every second, or less often if that is slow, and copy the log when one has finished. A world that finishes in the last seconds before a power cut can still run again.
- **Test.** `tests/cases/known/power-cut-reruns-finished-worlds`.

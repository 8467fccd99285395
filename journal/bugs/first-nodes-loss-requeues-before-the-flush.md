# The loss of a Slurm job's first node requeued it before its flush

- **Found by** a model tester.
- **Showed as** a next run that found checkpoint 1, though every rank's files of checkpoint 3 had been in memory.
- **Cause.** The stand-in requeued after a stall of 2 s, and Slurm killed the flush after `KillWait`.
- **Fix.** The script runs `pset flush` before it gives up any job that has stalled.
- **Cost.** The requeue comes later by one flush.
- **Test.** `tests/cases/public/first-nodes-loss-requeues-before-the-flush`.

# A wait for a checkpoint that another rank had skipped never ended

- **Found by** a model tester.
- **Showed as** a job that hung without a message.
- **Cause.** A node reported only when each of its ranks had an open seal, so nobody heard of a skip until that rank sealed again. A refused seal was as silent.
- **Fix.** A rank that has skipped a number reports it as failed. A refused seal counts as skipped after 10 s, since the rank may try again. The first form let a rank begin a copy after that report, and the simulation showed at seed 301 that the roll call then dropped its part. So seals now wait for the verdict.
- **Cost.** A skip adds a line to the log.
- **Tests.** `tests/cases/clients/wait-for-a-skipped-checkpoint-never-returns`, `OneNode.ASkipFailsTheCheckpointForARankThatSealsItLater`, `OneNode.ARefusedSealFailsTheCheckpointUnlessItIsTriedAgainInTime`.

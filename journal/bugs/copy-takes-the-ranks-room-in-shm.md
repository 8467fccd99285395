# A copy took the room in /dev/shm that a rank needed

- **Found by** a model tester.
- **Showed as** "No space left on device" in a rank, which ended the job.
- **Cause.** The ranks' next files were set against the free memory, but not against the space in `/dev/shm`.
- **Fix.** One function measures the room, as the smaller of the two.
- **Cost.** In a `/dev/shm` below the manual's size, more checkpoints are dropped.
- **Tests.** `tests/cases/keep/copy-takes-the-ranks-room-in-shm`.

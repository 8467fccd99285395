# A spare whose /dev/shm was emptied never took a copy again

- **Found by** a model tester.
- **Showed as** checkpoints with one copy for the rest of the job.
- **Cause.** Only a world's start made the store's folders again, and the spare answered from its table that it had the removed parts.
- **Fix.** A deposit makes the folders, and looks for a part's files before it says that it has them. The owner asks every 5 s.
- **Cost.** One short call every 5 s for each world on each node.
- **Tests.** `tests/cases/keep/emptied-spare-never-takes-a-copy-again`, `ManyWorlds.APartWhoseFilesAreRemovedIsNotVouchedForAndIsTakenAgain`.

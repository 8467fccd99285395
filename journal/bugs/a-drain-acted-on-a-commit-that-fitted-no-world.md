# A planned drain acted on a commit that no world could restore

- **Found by.** A model tester.
- **Showed.** A rank entered a side set. `pset drain --after-checkpoint` took the next commit in memory, and all ranks started from nothing.
- **Cause.** Only that rank's launcher knew that its role had changed between its start and its seal.
- **Fix.** The round's reports carry that to the commit in the log, and the drain then waits for a commit on disk. The checkpoint is still kept, since
  it fits again if the set is deleted.
- **Cost.** One flag in each report.
- **Test.** `test_a_planned_drain_does_not_act_on_a_commit_that_fits_no_next_world`.

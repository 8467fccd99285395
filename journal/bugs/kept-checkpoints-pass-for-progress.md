# Checkpoints in memory passed for progress that they were not

- **A job never ended** if its program sealed the step that it had restored, and then crashed. Each world's commit cleared the count of crashes.
- **A failed restart was not retried** if it had used a spare. To the spare's launcher the restored checkpoint was news, so it ended the job at the first failure.
- **Fix.** Progress is a commit by the present world, with a greater number than any before. In place, commits on disk had that rule already.
- **Cost.** After a fall back to disk, crashes add up until the job has passed its old number, or commits on disk.
- **Tests.** `test_a_program_that_seals_its_first_step_again_and_always_crashes_ends`, `test_a_world_that_restores_on_a_spare_and_then_fails_is_tried_again`,
  `ACheckpointInMemoryThatIsSealedAgainDoesNotClearTheCount`.

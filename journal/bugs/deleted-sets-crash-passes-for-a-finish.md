# `pset wait --stall` took a crash for a finish once all sets were deleted

- **Found by** a model tester of [the fix for jobs without members](stall-misjudges-a-job-without-members.md).
- **Showed as** status 1, not 75, so a batch script did not requeue the job.
- **Cause.** With the sets gone, any process that had ever left, even a spare, made the job a finished one.
- **Fix.** A change that deletes sets which have had members says so, and whether one was damaged. From then on the directory notes the loss of any process but a spare.
  Only that mark starts the state, so an older log means the same by replay and by snapshot, and is judged as before.
- **Tests.** Three in `Wholeness`, and `test_a_spare_that_left_does_not_make_a_deleted_sets_crash_a_finish`, seen to fail without the fix.
  So were the two that begin with `Nor`. The third guards against too much, and fails if a spare's crash counts.
- **Cost.** A job in which one member crashes after the last deletion is requeued, though the others have left.

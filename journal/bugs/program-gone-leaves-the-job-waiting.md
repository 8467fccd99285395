# With the program gone everywhere, a node's loss leaves the job waiting

- **Found by** a model tester of the launcher, as a lead. **Open.**
- **Cause.** A spare on which the program can't start leaves. That changes the members, so the other nodes' status 127 is put down to the
  change. When no spare is left, the job waits for one, where 127 was due.
- **Not built.** An old member could end the job at its own 127 with no meeting, but a node that loses its file system and its network at once
  would then end a sound job. A spare could stay for one more meeting, which costs every bad spare one more restart.
- **Test.** `test_a_program_that_is_gone_everywhere_ends_the_job_after_a_loss`, which is expected to fail.

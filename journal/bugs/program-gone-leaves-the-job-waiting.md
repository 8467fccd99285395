# With the program gone everywhere, a node's loss left the job waiting

- **Found by** a model tester of the launcher, as a lead.
- **Cause.** A spare on which the program can't start left at once. That changed the members, so the other nodes' status 127 was put
  down to the change. When no spare was left, the job waited for one.
- **Fix.** The spare stays for as long again as its attempt took, and a lease. If an old member fails meanwhile, it comes to the
  meeting. There an old member's failure to start ends the job; any other failure is put down to the spare, which leaves.
- **Test.** `test_a_program_that_is_gone_everywhere_ends_the_job_after_a_loss`, seen to fail; the `ANewcomer...` unit tests.
- **Cost.** 1.7 s for each bad spare. If every member of the world is new, nothing shows that the fault is not theirs, so they leave.
- **Not built.** An old member could end the job at its own 127 with no meeting, but a node that loses its file system and its
  network at once would then end a sound job.

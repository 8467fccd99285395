# A healthy rank with two handles was taken for stuck

- **Found by** a model tester who was given the fixes of the MPI library. It went on with short messages on its sound
  communicator after the other was revoked, and exited after 15 s. That was new with [the limit on
  waits](mpi-waits-outlast-a-revocation.md).
- **Cause.** Any waiting in MPI counted, and only long messages counted as progress.
- **Fix.** Every finished request is progress, and the limit does not run while any handle has communicators in use.
- **Test.** `test_a_rank_may_go_on_with_a_second_handle`.
- **Cost.** Such a rank, if it is really stuck, waits for `meeting_limit`.

# `MPI_Buffer_detach` killed a rank that had left

- **Found by** a model tester.
- **How it showed.** After `pset_leave`, a rank waited in `MPI_Buffer_detach` until its own thread had received an `MPI_Bsend` on a copy of `MPI_COMM_SELF`. It was killed as stuck, and the job got 137.
- **Cause.** That wait did not say what it polled for, so it counted as [one for another rank](mpi-own-files-look-like-a-stuck-call.md).
- **Fix.** It counts only if a message in the buffer is on a communicator with other members.
- **Cost.** A look through the buffer's messages at each detach.
- **Test.** `test_ranks_that_have_left_may_go_on_with_their_own_work[buffer]`, which failed on the old code.

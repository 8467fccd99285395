# A send failed after an earlier request had been freed

- **Found by** a model tester who was given the fixes of the MPI library. It took no fault, and was new with the fix for
  [declined sends](mpi-declined-send-succeeds.md).
- **Cause.** The mark for a request without an owner was a function that failed. It stayed on the request when that was
  used again for a send that left at once.
- **Fix.** The mark freed like any other. It has gone since the library [keeps such requests](mpi-ownerless-transfers.md).
- **Test.** `send_after_a_free` in `tests/mpi/waits.c`. It shows the bug only over TCP.
- **Cost.** None.

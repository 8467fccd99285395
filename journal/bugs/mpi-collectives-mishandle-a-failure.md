# Some collectives ignored a failed step, or forgot a request

- **Found by** a model tester who was given the fix for [the transfers that ran
  on](mpi-transfers-outlive-their-call.md). A short `MPI_Allgatherv` and `MPI_Reduce_scatter` succeeded with wrong data,
  and an `MPI_Alltoall` in place still wrote after it had failed.
- **Cause.** Open MPI has many algorithms, each with its own error path. Some drop a step's code and send on what it
  left, and some return without even freeing a request, so that fix never saw it.
- **Fix.** `bindings/mpi/collectives.cpp` follows every blocking collective, whatever its algorithm. The first failed
  send, receive or wait revokes the communicator and ends the call's requests; the call then sends nothing more, and
  fails.
- **Test.** Those three calls, and `MPI_Scan`, are now in `tests/mpi/long_messages.c`.
- **Cost.** A hash-set entry for each request of a collective. Any error in one, such as a truncation, revokes its
  communicator.

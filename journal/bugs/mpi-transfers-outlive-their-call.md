# A failed MPI call left its transfers running

- **Found by** a model tester of the connectors. After a kill, a failed `MPI_Alltoallv` wrote over the checkpoint that
  had just been loaded, and the job ended with 0. `MPI_Bcast` succeeded with what the root wrote after its own call had
  failed. Another tester showed late writes with no death at all, after a plain new version.
- **Cause.** In Open MPI 5.0's source, a failed collective waits only for those of its requests that are marked as
  failed, and frees the others, which run on. The library's stand-in for `ompi_comm_set_rank_failed` left them unmarked
  until pset's verdict. The tester saw the bug go without the stand-in, but that only narrows the window: a transport's
  error can come before the death is known. Reading showed more. `MPI_Waitall` frees failed requests that have not
  ended. A request to or from a dead rank is used again while pieces of its message are still in a socket, and TCP's
  long messages are written to the buffer with no look at the request. Since a change of October 2025, `MPI_Waitall`
  without statuses, which most collectives use, succeeds if all requests have ended, failed ones included.
- **Fix.** `bindings/mpi/transfers.cpp`. Freeing such a request revokes its communicator and waits. One that was cut
  short is never used again, and late pieces are dropped. Remote memory access is off, so every piece passes that check.
  The wait always gets statuses. The stand-in stays, so half-made communicators are as safe as before. `pset_mpi_init`
  refuses an MPI whose messages bypass all this, and turns `han`, `adapt`, `sm` and `ucc` off.
- **Test.** `tests/mpi/long_messages.c`, in `test_mpi.py` and as `trials long` and `long-shm`. With the old library 0 of
  8 runs passed: one showed a late write, and the others lost a rank or a version. The faults that came from reading
  were not shown one by one.
- **Cost.** Long messages are copied through shared memory or the socket in pieces, and use no RDMA. Ping-pong of 4 MiB,
  three runs each on a busy machine: 147 to 280 us over shared memory (319 to 891 before), 0.8 to 1.4 ms over loopback
  TCP (1.1 to 1.2). A fast network was not measured, and will lose more. A request of under 1 KB is kept for each
  message that a fault cuts short.
- **On the way.** My first version guarded only the collectives' requests. Its first two trials died of `Send error
  after request freed`, which led to `MPI_Waitall`.

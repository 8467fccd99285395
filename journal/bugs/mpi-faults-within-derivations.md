# A fault within a derivation crashed or hung healthy ranks

- **Found by** a model tester of the clients, with publishes during `MPI_Intercomm_create` and `MPI_Comm_split_type`; and by the
  project's trials on crowded cores, with two hangs and a crash in about 150 jobs.
- **Cause.** Three. The first call ignores a failed exchange, and unpacks what never came. The second frees a communicator whose
  activation has failed, while a member whose activation succeeded sends to that number, which the next rebuild uses. The third is by reading: Open MPI's
  wait for one request can return at a revocation while another thread is still signalling its stack. The crash looked like a write to a stack; the hangs left no dump.
- **Fix.** These calls are followed as collectives are, and unpack nothing after a failure. A failed creation keeps its number. Waits for one request and for a creation poll.
- **Test.** `test_a_new_version_within_a_derivation_harms_no_rank`. The race has none but `trials derived` and `idups` under load.
- **Cost.** A communicator's memory for each failed creation.
- **On the way.** Following `MPI_Comm_split_type` did not cure it. The test passed without the fix until its loop did nothing but derive.
- **Then** one job of `trials series` hung on starved cores, with a message lost between two living ranks. One of them had been in a creation of an
  inter-communicator that failed, which frees its helper communicators. Open MPI keeps a late message by the number alone, so I take that for the cause, and perhaps for
  that of the old stalls too. The library's creations now free nothing, and are followed too.

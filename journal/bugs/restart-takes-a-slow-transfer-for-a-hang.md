# A restart took a rank that waited for a slow transfer for hung

- **Found by** a model tester, once, with a long `MPI_Get`.
- **How it showed.** With a reader that is slowed down, `pset restart` replaces it every time: it "hung, and did not come to pset_mpi_rebuild".
- **Cause.** The launcher gives a rank one process timeout to come. But a flush can't return while its transfer may still write to the buffer.
- **Fix.** The library tells the launcher of each TCP fragment that comes while the program waits in a revoked call. That starts the node's time anew. To tell it from the watcher's loop failed, since one poll can last for the whole transfer. A transfer that stands still is bounded as before.
- **Cost.** A call for each fragment. A neighbour that really hangs is replaced only after that transfer.
- **Test.** `test_a_restart_amid_a_slow_read_of_a_window_costs_no_rank`, which failed on the old code.

# Ranks that saved their state in their grace hung in `MPI_Finalize`, and lost what they had not flushed

- **Found by** a model tester of the clients, with no fault: `pset end` or SIGTERM, a save of 3 s, and Fortran units that only the program's end closes. All three MPI libraries hung.
- **Cause.** `MPI_Finalize` has a barrier, which goes through the daemons. They left 1.5 s after the job's end, or at once on SIGTERM.
- **Fix.** After the end a daemon stays for a launcher that uses its fences. If a node's ranks are still in a barrier when their grace runs out,
  the launcher lets them through alone, and gives back the time that they waited.
- **Test.** `test_ranks_that_save_in_their_grace_get_through_mpi_finalize`, seen to fail in all six cases without the fix, and `ABarrierThatOutlastsTheGraceIsOpenedAndTakesNoneOfIt`.
- **Cost.** Such ranks can live for twice `--grace`. Daemons stay until the launcher has gone.
- **Not built.** Opening the barrier as soon as the daemons have gone. Open MPI aborts a rank whose peer has closed its connection, so the first node to finish could cut short another's save.
- **Left.** Without daemons, ranks wait in `MPI_Finalize` until `--grace` is over, so a scheduler that kills them sooner still costs what they had not flushed.

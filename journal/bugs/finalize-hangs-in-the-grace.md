# Ranks that saved their state in their grace hung in `MPI_Finalize`, and lost what they had not flushed

- **Found by** a model tester of the clients, with no fault: `pset end` or SIGTERM, a save of 3 s, and Fortran units that only the program's end closes. All three MPI libraries hung.
- **Cause.** `MPI_Finalize` has a barrier, which goes through the daemons. They left 1.5 s after the job's end, or at once on SIGTERM.
- **Fix.** After the end a daemon stays for a launcher that uses its fences.
- **Test.** `test_ranks_that_save_in_their_grace_get_through_mpi_finalize`, seen to fail with each library without the fix.
- **Cost.** Daemons stay until the launcher has gone.
- **Signalled daemons** and `pset down` had the same effect, until [daemons stayed for ranks](../daemons-stay.md).
- **Failed attempt.** The launcher let its ranks through a barrier alone when their grace ran out, which saved the files with all three libraries. But a model tester showed that
  rank 0 then passes `MPI_Finalize` just as a slow peer is killed, and puts half a checkpoint in place of the last good one. That is worse than losing the newest, so it was taken out
  (`test_no_rank_passes_a_barrier_that_a_killed_peer_never_entered`, seen to fail with it). Without daemons a launcher can't know whether the peers have arrived.

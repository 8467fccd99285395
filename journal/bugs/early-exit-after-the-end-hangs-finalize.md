# A rank that skipped `MPI_Finalize` after `pset_end` kept the others in it

- **Cause.** After the end such an exit is no failure, since all ranks may skip the call. So nothing told the others that their last fence could not complete.
- **Fix.** That rank's node enters the fence as a deserter. The fence completes once every node is in it or has a deserter, and launchers whose ranks wait then end them, with status 1.
  Ranks on the deserter's own node are seen to wait by its PMI server.
- **A mistake in that fix.** A PMIx server enters the fence without a client that has gone, so Open MPI's jobs on nodes of several ranks had ended well. They now got 1, and lost what they wrote after `MPI_Finalize`.
  Such a node is therefore a deserter only once all its ranks have gone. `test_open_mpi_finalizes_without_a_rank_whose_neighbour_does` checks that.
- **Not taken.** Failing the job at the exit would stop a slow writer that skips the call too. Telling all launchers of each node's report, as [after a death](death-after-the-end-hangs-finalize.md), would wake them all at every sound end.
- **Left.** A rank that waits for the deserter in another MPI call is not seen to wait.
- **Tests.** `test_an_early_exit_after_pset_end_keeps_no_rank_in_mpi_finalize`, and its control `test_a_slow_writer_outlasts_an_early_exit_if_neither_calls_mpi_finalize`.

# A death after `pset_end` kept the other ranks in `MPI_Finalize`

- **Found by** a model tester.
- **Cause.** The dead rank's launcher noted the loss. The others' ranks may take any time after an end with 0, and nothing told them that their last fence could not complete.
- **Fix.** Once the ended job has a loss, the daemon tells its launcher how many nodes have yet to report. If that is fewer than the world has, some node's ranks are gone.
  A launcher whose ranks have all waited in a fence for 3 s since then ends them.
- **Not taken.** Ending them at any loss: lost output on one node would then stop ranks that wait for a sound, slow writer.
- **Left.** A rank that waits for the dead one in another MPI call is not seen to wait.
- **Test.** `test_a_death_after_pset_end_keeps_no_rank_in_mpi_finalize`.

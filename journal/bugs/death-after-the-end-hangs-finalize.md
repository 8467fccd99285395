# A death after `pset_end` keeps the other ranks in `MPI_Finalize` (open)

- **Found by** a model tester.
- **Cause.** The dead rank's launcher notes the loss. The others' ranks may take any time after an end with 0, and nothing tells them that their last fence can't complete.
- **Widened** by the wait after a rank's death of SIGTERM: such a death up to a node timeout before the end used to restart the world. That fix stays, since without it a plain `scancel` can lose the last checkpoint.
- **No fix was tried.** To kill all ranks at a loss would take results that are still being written. A launcher could kill only those that have entered `MPI_Finalize`.
- **Test.** `test_a_death_after_pset_end_keeps_no_rank_in_mpi_finalize`, expected to fail.

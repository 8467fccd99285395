# Ranks of the MPI library that left lost their status and their results

- **Found by** a model tester, and the last by reading.
- **Showed.**
  1. All ranks called `pset_leave`, and none `pset_end`. `pset run` gave 1, whether they exited with 0 or 5.
  2. A rank that had left, and was writing its results, was killed at a neighbour's crash.
  3. An exit with 0 between `pset_mpi_init` and `pset_attach` gave 1, "without calling MPI_Finalize".
  4. If all of a node's ranks had left, the job's status did not wait for them, so their failure gave 0.
- **Cause.** The launcher knew only members: it killed and judged a node's ranks as one, and never ended a job that had succeeded.
- **Fix.** The launcher of the last rank to leave ends the job with a provisional 0, which any rank's failure replaces. A kill spares the ranks that have left,
  and `Leavers` keeps them beside the next block. The node's stake is `kResults` while one runs. The launcher attaches and leaves for a rank that exits early.
- **Not taken.** Starting the next block only when the leavers have exited would stall a job without a spare node. Ending the job with 0 at the first early exit would cut short the ranks that work.
- **Test.** `tests/system/users/test_mpi_leavers.py`.

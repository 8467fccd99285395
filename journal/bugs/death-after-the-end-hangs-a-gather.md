# A death after `pset_end` hung the ranks that gathered results

- **Found by** a model tester.
- **Showed as** a job without a status, with Open MPI 4.1 on two nodes.
- **Cause.** A launcher saw only waits in `MPI_Finalize`.
- **Fix.** Once the ended job has a loss and some node's ranks are gone, the others are ended when they have written nothing for 30 s, or for the grace if that is longer. Their status could no longer be 0.
  Seed 4 of `tests/mpi/flush-chains` showed the same hang with the MPI library, which now has the same rule.
- **Cost.** Ranks that compute for longer before they write lose results of a job that has failed. A rank that is alone on its node and exits with 0 is no loss, so that wait is still unseen.
- **Test.** `tests/cases/known/death-after-the-end-hangs-a-gather`.

# A slow rank or a slow flush cost the requeue at a time limit

- **Found by** a model tester.
- **Showed as** a job that stayed at `TIMEOUT`, though a rank had exited with 75 at once. A slow flush, a slow rank, a hung member of an ensemble, or an earlier loss of the first node each sufficed.
- **Cause.** The 75 reached the log only when all ranks were gone, and the script requeued only once the job had its final status. A stand-in then waited another 30 s. Slurm's SIGKILL came first.
- **Fix.** A launcher logs the 75 when it sees it. The three nodes that keep the log watch Slurm, and requeue as soon as the time is up and `pset status --is asking-for-requeue` says yes. See [the signs of an end](../signs-of-an-end.md).
- **Cost.** Three more calls of `squeue` in 10 s, and one in 2 s from each of those nodes once the limit is near.
- **Test.** `tests/cases/public/slow-flush-costs-the-requeue-at-a-time-limit`, `tests/cases/public/slow-rank-at-a-time-limit-costs-the-requeue`, `tests/cases/user/one-hung-member-costs-the-ensembles-requeue`, `tests/cases/user/time-limit-after-a-lost-first-node-is-not-requeued`, and `test_a_requeue_at_the_time_limit_neither_waits_for_a_slow_rank_nor_cuts_it_short`.
- **Then** seed 3061 of `tests/mpi/flush-chains` showed it with the MPI library, whose `exit` waits for a rank that hangs. The library now puts the 75 on the launcher's board first.
  The test is `test_an_exit_with_75_is_logged_while_it_waits_for_ranks_that_still_save`.

# A rank that waits for ever on `MPI_COMM_SELF` holds up the job (open)

- **Found by** a model tester. It came with [the fix for ranks' own work](mpi-own-files-look-like-a-stuck-call.md).
- **How it showed.** A rank's main thread probed a copy of `MPI_COMM_SELF` for a message from a thread that had met a fault and ended without a word. No rebuild came in 30 s. Before that fix the rank made way after 17 s.
- **Not fixed.** Take two runs in which the main thread probes so. In one, the other thread writes results for a minute and then sends. In the other it never sends. The library sees the same calls in both, and the first must not be killed.
- **Why the old bug was worse.** It killed correct programs, with no fault at all, while they wrote their results, and gave the job 137. This one needs a fault and a program that drops an error, against rule 1. It loses nothing, and is like any rank that computes for ever: `meeting_limit` is for those.
- **Test.** `test_a_rank_that_polls_its_own_communicator_for_ever_makes_way`.

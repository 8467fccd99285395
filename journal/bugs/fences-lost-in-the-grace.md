# Ranks in their grace lost a fence, in two more ways

| Bug | Fix | Test |
| --- | --- | --- |
| After an end other than 0, a daemon stayed only for a launcher that had entered a fence, so a later `MPI_Init` hung | It stays for any launcher that has members | `test_ranks_may_begin_mpi_in_their_grace_…` |
| Without an end, signalled launchers left once through the last barrier. Their new version ended the fence for a node that was cut off just then | Such a world's fences last until the next world has met | `test_the_last_barrier_outlasts_a_cut_during_…` |

Rejected for the second: one more fence before a launcher leaves. One that is signalled alone would wait out its whole grace in it.

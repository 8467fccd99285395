# A cut-off rank kept its file lock, and new worlds failed until the job ended

- **Found by** a model tester.
- **Cause.** A node without a lease keeps its ranks stopped for `--stall` (10m), and their successors give up after `--retry-for` (2m).
- **Fix.** After half of `--retry-for`, a launcher whose stopped ranks hold a lock kills them. Killing them at the process timeout was rejected, since HDF5
  locks every file and each short outage would restart such programs. So was retrying until `--stall`, which idles every node for ten minutes.
- **Cost.** An outage of over 60 s outside a hold restarts a program that holds a lock, even if nobody has replaced it. A node can't tell its own cut from
  everybody's.
- **Test.** `test_a_stopped_rank_gives_up_its_lock_before_its_successor_runs_out_of_retries`.
- **Left.** Ranks of the MPI library keep their locks until `--stall`. In an outage of all nodes, this rule would kill every copy of their state.
- **Why both stay.** A node that hears nobody sees the same whether its cable or the whole switch has failed. In the first case a successor needs the lock, and in the second the rank should live.
  `test_a_stopped_rank_of_the_mpi_library_gives_up_its_lock` and `test_ranks_with_a_lock_outlast_an_outage_of_all_nodes` are expected to fail. Where only its daemon is frozen, the launcher could ask another's; that is untried.

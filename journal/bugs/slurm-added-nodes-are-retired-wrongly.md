# A cancelled job of added nodes retired too few, or too many

- **Found by** a model tester.
- **How it showed.** If its program outlasted `KillWait`, none was retired, and the first job lost its quorum. If it shared a node with the first job, that working node was retired.
- **Cause.** It retired all of its nodes, and only once `srun` had returned.
- **Fix.** Its history nodes retire them 3 s before `KillWait` is over, and only those on which its own daemon has listened.
- **Cost.** An added node's program has 3 s less for a last checkpoint.
- **Test.** `test_added_nodes_leave_the_roster_though_slurm_has_to_kill_their_program` and `test_a_cancelled_added_job_leaves_alone_a_node_that_the_first_job_has_too` in `tests/slurm`.

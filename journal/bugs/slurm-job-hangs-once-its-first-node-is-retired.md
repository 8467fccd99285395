# A Slurm job never ended once its first node was retired

- **Found by** a model tester.
- **How it showed.** All tasks left and exited with 0, and the job stayed.
- **Cause.** The script's `pset end --by-exits` and `pset wait --stall` need the local daemon.
- **Fix.** Once that daemon has gone, the nodes that keep the history run `pset wait --stall` and end the job.
- **Cost.** None.
- **Test.** `test_a_job_whose_first_node_is_retired_still_ends` in `tests/slurm`.

# Output that was written late gave 74

- **Found by** a model tester. A file server was away for over `--stall`, and the job had a spare.
- **Cause.** The launcher noted the loss at its swap, since the job does not wait for a replaced node.
- **Fix.** It puts results at stake until they are written, so the job's status waits for its word. With the MPI library each event set the stake anew, so the link now keeps that debt apart from it.
- **Cost.** If that launcher freezes meanwhile, the status waits too.
- **Test.** `test_a_swapped_nodes_hung_output_counts_only_if_lost`, `test_hung_output_of_the_mpi_library_counts_only_if_lost`.
- **Open.** `test_a_job_ends_though_a_launcher_freezes_after_its_output_hung` is expected to fail, and no fix was built. The daemon has no sign of a supervisor's life but its socket, and one that wakes can still write the output.

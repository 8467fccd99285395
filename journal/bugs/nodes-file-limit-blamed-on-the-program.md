# A node's low `ulimit -n` ended the job

- **Found by** a model tester.
- **Showed as** "rank 14 exited with status 127", though a sound spare was waiting.
- **Cause.** Any failure to start a rank was given to the rank.
- **Fix.** Only an error of the command's own, such as a missing file, is. For any other the node leaves the job.
- **Cost.** None.
- **Tests.** `test_a_node_that_has_no_descriptors_to_start_ranks_leaves_the_job`.

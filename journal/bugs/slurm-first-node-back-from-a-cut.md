# A Slurm job's first node came back from a long cut, and ended the job

- **Found by** a model tester. The script of 0.5.0 fails the test too.
- **Showed as** status 75, or a second run, of a job that had gone on without that node.
- **Cause.** The script acted on the stall that it had seen during the cut.
- **Fix.** After a stall without a quorum it waits until Slurm answers, and goes on if the quorum is back within 15 s. So do the nodes that stand in for it. A node that Slurm has taken away no longer stands in, so it cleans up at once.
- **Cost.** A job that has really lost its quorum is requeued 15 s later. So is one whose first node reaches Slurm, but no other daemon.
- **Test.** `test_a_first_node_that_is_back_from_a_long_cut_ends_no_job`. With the node marked down it once seemed to hang: it had asked for that very node, so its requeue could not start.

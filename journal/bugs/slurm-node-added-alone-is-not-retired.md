# A failed node that was added to a Slurm job alone was not retired

- **Found by** a model tester.
- **Showed as** a dead node that counted against the majority.
- **Cause.** Each job retired only its own nodes, and this one had none left to do so.
- **Fix.** The first job's keepers retire the nodes of an added job once Slurm answers and no longer has that run, not even as completing. They take only nodes on which its own daemon has listened, and none that a later job has served. `pset retire` itself refuses to leave no majority.
- **Cost.** Three calls of `squeue` every 10 s for each added job.
- **Limit.** Nodes are retired by name. A later job's daemon that starts there between that look and the command is retired too, as in an added job's own retirement.
- **Test.** `test_a_node_that_was_added_alone_is_retired_when_it_fails`, `test_added_nodes_stay_while_their_job_is_suspended_or_slurm_does_not_answer`.

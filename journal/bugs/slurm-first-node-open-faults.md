# Three faults of a Slurm job's first node (open)

A model tester found them. The first two came with the requeue after a shutdown of the first node. That stays, since without it every such shutdown loses the job.

| Showed | Cause | The attempt that failed | Test |
| --- | --- | --- | --- |
| `scancel --full --signal=TERM` requeues the job. | It signals the script's process group, as a shutdown does, and `srun` then kills its steps. | With `setsid srun` there is no requeue, but the job runs on. | `test_sigterm_to_the_full_job_requeues_nothing` |
| A shutdown after `pset_end` runs the job again. | `_pset.ended` seems to mark only the final end. | A look for an end in the log still requeued the job, for a reason that was not traced. | `test_a_job_that_is_shut_down_as_it_writes_results_does_not_run_again` |
| The node is back from a long cut, and ends the job. | The script acts on the stall that it saw during the cut. | Looking again for a quorum works unless Slurm has marked the node down. Then the job stays queued, with or without it. | `test_a_first_node_that_is_back_from_a_long_cut_ends_no_job` |

Two more rules each passed three runs, and are not in the script. The keepers' epilog can requeue a job whose first node was set down, but that too runs a finished job again.
And the first job can retire a node that was added alone once Slurm shows it gone; that one only lacks more runs.

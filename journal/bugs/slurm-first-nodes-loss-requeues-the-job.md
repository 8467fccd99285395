# Under Slurm, the first node's loss cost the whole job

- **Found by** a review.
- **How it showed.** It was requeued though it had spares, and all state in memory went.
- **Cause.** Only the script watched for a stall, retired failed nodes and gave Slurm the status.
- **Fix.** The nodes that keep the history take those duties over. Only a script can give Slurm a status, so after a success the job is requeued, and the script exits with 0 at once. To cancel it would fail every job that depends on it.
  A model tester then found ranks blocked on their output, since `srun` had gone silently. Each node now cuts that branch once it is told: `test_no_rank_waits_for_an_srun_that_has_fallen_silent`.
- **Cost.** That status waits in the queue, as the whole rest of the job did before.
- **Test.** `test_a_job_with_a_spare_outlives_its_first_node_and_slurm_gets_its_status` in `tests/slurm`.

# The Slurm script requeued finished, cancelled and healthy jobs

- **Found by** a model tester of the connectors. A node that had missed the end requeued the job. With
  `SQUEUE_PARTITION` set, a healthy one was requeued without limit.
- **Cause.** Any empty answer of `squeue` was taken for the first node's loss.
- **Fix.** It takes positive evidence: this very run is running, its nodes lack the script's, and neither this node's
  log nor the saved one shows an end. The limit applies, and the user's filters are unset. The script itself also looks
  at the saved log before it requeues for a stall.
- **Test.** `tests/slurm`: `test_a_job_stays_finished_though_a_node_has_missed_the_end`,
  `test_the_users_filters_and_a_warning_by_sigalrm_cost_nothing`.
- **Cost.** None.

# `pset up` was refused after an end, and deleted a cluster whose start had been killed

- **Found by** a model tester of the operator's tools, as leads.
- **Cause.** Daemons that stay for up to 15 s after the end counted as a running cluster. And a start counted as failed until it was
  confirmed, though its daemons outlive a kill, and their job can be used.
- **Fix.** It waits for an ended job's daemons. From the job's beginning on, only a failure that the command sees marks the start as failed.
- **Test.** `test_up_waits_for_the_daemons_of_a_job_that_has_ended` and `test_a_cluster_whose_up_was_killed_is_kept_like_any_other`, seen to fail.

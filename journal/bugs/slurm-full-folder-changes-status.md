# A full folder turned status 0 into 1

- **Found by** a model tester of the connectors. The log was also removed from the nodes, with no copy and no word. That
  `add-nodes` always exited with 0, and kept its nodes if the first job had gone, were leads.
- **Cause.** The script dropped the status that it had, and read it again from the copy.
- **Fix.** It keeps the status. A log that can't be copied stays on its node, and the script says where. `add-nodes`
  exits with the job's status, or with 1 if the job is not running.
- **Test.** `tests/slurm`: `test_a_log_that_cannot_be_saved_stays_on_its_node_and_changes_no_status`,
  `test_nodes_are_not_added_to_a_job_that_has_gone`.
- **Cost.** Such a log is left in `/tmp` on up to three nodes.

# `pset retire` took a node whose task was writing results

- **Found by** a model tester.
- **Showed as** status 74 without `--force`.
- **Cause.** The check looked only at members, and that task had left.
- **Fix.** The daemon and the coordinator both refuse while the node's logged stake is results. They also refuse from a member's leave until its node's next report, which the daemon makes at once if the task is slow.
- **Cost.** At most one entry for each leave on a node with a stake.
- **Test.** `test_retire_spares_a_node_whose_task_has_left_and_writes_results`, `test_retire_spares_a_node_whose_task_has_yet_to_report_a_leave`.

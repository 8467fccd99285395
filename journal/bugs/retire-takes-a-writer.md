# `pset retire` took a node whose task was writing results

- **Found by** a model tester.
- **Showed as** status 74 without `--force`.
- **Cause.** The check looked only at members, and that task had left.
- **Fix.** The daemon and the coordinator both refuse while the node's logged stake is results. In the moment between a leave and that report the node can still go, and the job then says 74.
- **Cost.** None.
- **Test.** `test_retire_spares_a_node_whose_task_has_left_and_writes_results`.

# An emptied node answered from an earlier run's log

- **Found by** a model reviewer, who doubted the argument that no fix was possible.
- **Showed.** It copied the log of a daemon in a folder that had been missed, and gave that run's sets to commands and observers.
- **Cause.** The copy is needed after a total restart, and it was served as soon as it was applied.
- **Fix.** A log that is not readable serves only that run's own processes, until a coordinator of the run has been heard,
  here or by the peer that is pulled from. A daemon that is still replaying gives its log to no empty one, since it may have an end.
- **Not taken.** Asking all hosts before the copy. It fails when the running job is cut off, and slows a total restart.
- **The fix had a bug,** which a model tester found: the refusal was thrown through `find_end`, and `pset run` ended a job that only lacked
  a quorum. `test_wait_outlasts_an_emptied_node_in_a_cluster_without_a_quorum` shows it.
- **So did an ended run's coordinator count** as one at work, and the node took that run's end. It now starts again empty
  (`test_an_emptied_node_does_not_take_an_end_that_it_has_reached_by_a_missed_folder`).
- **Test.** `test_an_emptied_node_answers_nobody_from_a_run_that_it_has_not_seen_at_work`, seen to fail. The guard on replays has none.
- **Cost.** While there is no quorum, old versions must be read on another node. With its daemon stopped, the folder shows the run that it holds.

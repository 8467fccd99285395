# A signal that came over a node timeout late cost the last checkpoint

- **Cause.** [No wait tells a late signal from a single node's leave](first-leaver-ends-the-world.md), so the first leaver ended the world.
- **Fix.** Both get the same answer. The leaver logs a SIGTERM for the whole world, and keeps its place until all ranks are gone.
  Each launcher tells in the fences whether it had a signal of its own. Only if all had does a rank's exit with 75 end the job, so one node's preemption requeues nothing.
- **Cost.** A single node's repair comes up to `--grace` later, if ranks catch SIGTERM and go on.
- **Tests.** `test_ranks_that_are_signalled_over_a_node_timeout_late_write_their_checkpoint`, `test_a_signal_to_one_launcher_lets_the_world_commit_and_go_on_with_a_spare`, and the two `test_an_exit_with_75_*`.

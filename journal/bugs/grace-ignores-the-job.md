# Ranks had no grace after a pause, and ran on in it when replaced

- **Found by** a model tester of the launcher, as two bugs.
- **Cause.** Being asked to exit was a phase of its own. Stopped ranks could not enter it, and nothing that the job did could
  end it.
- **Fix.** It is a flag beside the phase. Such ranks stop, go on and are killed as others are, but a newer version that still
  has their slots counts as theirs.
- **Test.** `test_stopped_ranks_get_their_grace_once_their_world_is_confirmed`,
  `test_ranks_that_are_slow_to_exit_do_not_run_beside_the_next_world`. They fail on the programs of 0.3.0.
- **Cost.** Without a quorum, a launcher that is asked to leave takes its whole grace.
- **Found in the fix** by a second model tester. Ranks that a pause had stopped waited for a majority's word though the daemons
  had exited. The mend for that had bugs of its own: see `grace-overlaps-the-next-world.md`.

# `pset checkpoint` gave up on waking, with the quorum back

- **Found by** a model tester of the launcher.
- **Cause.** Its timeout counted the time for which the launcher had stopped it.
- **Fix.** It counts running time, and also tries again while the daemon is away.
- **Test.** `test_a_checkpoint_does_not_count_the_time_for_which_it_was_stopped`. It fails on the programs of 0.3.0.

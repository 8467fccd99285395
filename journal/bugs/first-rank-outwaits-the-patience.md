# A launcher that had yet to learn its first rank outwaited `--patience`

- **Found by** a test of a missed end, which hung in 1 of 21 runs.
- **Cause.** That wait heeded only a missing daemon of its own, so with the others gone it lasted half the `startup_limit`.
- **Fix.** It surveys their ports, as the waits before and after it do.
- **Test.** `test_a_launcher_that_has_yet_to_learn_its_first_rank_gives_up_too`.

# `pset wait --world` outlasted its patience beside a frozen daemon

- **Cause.** A look counts for at most 1 s, and the first eight for 0.25 s, so that a pause of the command spends no patience. A world's look at a frozen daemon lasts 5.25 s, so a patience of 5 s lasted a minute.
- **Fix.** A world's look counts for up to 6 s.
- **Test.** `test_a_wait_for_a_world_keeps_its_patience_beside_a_frozen_daemon`.

# `pset_end` gave 0 just after the world had lost a node

- **Found by** reading, and then shown by stopping the surviving launcher.
- **Cause.** The loss of a slot is the launchers' to judge. A launcher that heard of the loss and the end together saw only the end, and the lost node had no members left to be awaited.
- **Fix.** A program's end with 0 gets 74 if the log shows its world as over, unless the launchers had met to say that all ranks have finished. Any reported loss comes first.
- **Test.** `test_pset_end_gives_no_0_after_a_node_is_lost_though_no_launcher_has_acted`.

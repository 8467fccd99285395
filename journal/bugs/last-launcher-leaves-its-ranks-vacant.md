# When the last launcher was asked to leave, its ranks fell vacant for good

- **Found by** a model tester of the clients, with SIGTERM to all launchers, and then new ones. The job never ran again.
- **Cause.** [Leaving slots](orderly-leave-logged-as-crash.md) rejoin in another family. With the last of them the launchers' family had died out, so any family could have its ranks. The leaving slots got them, and left.
- **Fix.** A slot's rank waits for another slot, even then. No other process could meet in its place.
- **Test.** `LaunchersSlots.WaitForOthersOfTheirKindAfterTheLastHasGone`, seen to fail without the fix.

# A frozen launcher's ranks ran on beside the next world

- **Found by** a model tester of the launcher, and the fixer by reading.
- **Cause.** Only the launcher stopped ranks.
- **Fix.** The warden stops them when the launcher has not woken it for as long as the launcher itself calls a sleep.
- **Test.** `test_a_frozen_launchers_ranks_are_stopped`. It fails on the programs of 0.3.0.

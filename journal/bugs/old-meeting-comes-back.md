# A finished program ran again, since a spare slot brought an old meeting

- **Found by** a model tester of the clients, by reading; the fixer showed it with two publishes while a filter kept the old world from ending.
- **Cause.** A node's spare slots meet while its old ranks are still going. If two such meetings had held, the launcher could take the later first, and the earlier
  when that world had finished. It then asked for a new version.
- **Fix.** A meeting on a version older than the launcher's last world is passed over.
- **Test.** `test_a_world_that_a_node_was_too_slow_for_does_not_come_back`, seen to fail without the fix.

# A healthy MPI rank killed itself after 15 s without a quorum

- **Found by** a model tester of the clients, by reading. A model fixer showed it with two of three daemons stopped, and a rank that rebuilt with a freed send open.
- **Cause.** Only a new version makes the receiver decline that send. The 15 s after which a rank counts as stuck began with its own revocation, before there was one.
- **Fix.** They begin once the set has changed, and that version is more than foretold.
- **Test.** `test_a_rank_with_a_freed_send_outlasts_a_time_without_a_quorum`. Its case `other-daemons` was seen to fail without the fix.
- **On the way.** To wait for `pset_check` to say `CHANGED` was not enough: a coordinator that has just lost its quorum still sends its own node the alarm.
- **Left.** If the quorum goes after the version is committed, a receiver whose daemon has not heard of it is like one on a silent node.

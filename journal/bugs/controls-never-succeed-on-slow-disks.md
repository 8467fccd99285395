# On slow disks, `pset hold`, `release`, `drain`, `dead` and `end` never succeeded

- **Found by** a model tester of the operator's tools, with syncs of 2.2 s. Each took effect, and said that its outcome was unknown.
- **Cause.** The daemon gave up after 1.8 s, and each repeat was a new entry.
- **Fix.** These commands ask it to wait up to 20 s, for as long as it has a quorum. Without one the answer comes as soon as before.
- **Not changed.** `pset retire` lapses after 2 s on purpose, and its repeat finds the node retired.
- **Test.** `test_an_operators_controls_wait_for_slow_disks`, seen to fail without the fix.
- **Cost.** If most disks hang, such a command can take 20 s to fail.

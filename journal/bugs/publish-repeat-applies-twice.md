# `pset publish` advised a repeat that applied the change twice

- **Found by** a model tester of the operator's tools. After an unknown outcome, `remove io io/0` was repeated as told, and took out a second member.
- **Cause.** The command passed on the library's advice, which holds for the same `pset_change` in the same process. A new command reads the versions and ranks afresh.
- **Fix.** It says that a bare repeat is unsafe, and gives the versions with which one is safe.
- **Test.** `test_a_publish_in_doubt_says_how_to_repeat_it_safely`, seen to fail without the fix.

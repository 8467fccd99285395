# With `--dir node`, a daemon exited as it took its log back from the shelf

- **Found by** a model tester of the operator's tools. Nothing was lost, and the next start worked.
- **Cause.** Each move synced its target's parent, and a relative name of one part has none.
- **Fix.** Only a new shelf needs that, and it is done where the shelf is made.
- **Test.** `test_a_log_comes_back_to_a_folder_with_a_relative_name`, seen to fail without the fix.

# A start that was killed while it moved the last job made the next one delete it

- **Found by** a model tester of the operator's tools, with SIGKILL between two renames into `previous/`.
- **Cause.** The repeat took the files that were left for a newer job, and the half-filled `previous/` for an older one, which it deleted.
- **Fix.** `cluster.starting/moving` says that the move is under way, and a repeat goes on with it.
- **Test.** `test_a_start_that_is_killed_while_it_moves_the_last_job_deletes_none_of_it`, seen to fail without the fix.

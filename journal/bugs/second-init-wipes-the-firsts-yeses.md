# An interrupted second `pset init` wipes the first one's yeses (open)

- **Found by** a model tester of [the fix of a crash during init](crash-during-init.md).
- **How it shows.** All crash while one node has the first entry. A second init reaches only the others, and is interrupted. The job then says that too many logs are lost.
- **Cause.** `Log::enlist` keeps one yes, so the one that the first entry names is gone.
- **Left to try.** Keep each incarnation that has enlisted on the disk. No fix was built.
- **Test.** `test_a_second_init_that_fails_takes_back_no_yes_to_the_first`, expected to fail.

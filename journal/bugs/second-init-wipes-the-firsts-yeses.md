# An interrupted second `pset init` wiped the first one's yeses

- **Found by** a model tester of [the fix of a crash during init](crash-during-init.md).
- **How it showed.** All crashed while one node had the first entry. A second init reached only the others, and was interrupted. The job then said that too many logs were lost.
- **Cause.** `Log::enlist` kept one yes, so the one that the first entry names was gone.
- **Fix.** The disk keeps every yes until it has an entry. A later one takes nothing from what an earlier one shows, and damage still cancels all.
- **Test.** `test_a_second_init_that_fails_takes_back_no_yes_to_the_first`, which was an expected failure.
- **Cost.** Field 8 of format 7's state can repeat: about 25 bytes for each failed init.

# A task without descriptors missed its leftovers

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0 while a writer still ran.
- **Cause.** A failed listing of `/proc` passed for an empty one.
- **Fix.** The task looks again, and reports a loss after `--linger`.
- **Cost.** None.
- **Test.** `test_a_task_without_descriptors_misses_no_unfinished_leftover`.

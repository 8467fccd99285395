# A set that was changed and changed back hid its program's failure

- **Found by** a model's review, and then staged in a test.
- **Showed as** a second run and status 0, after a rank had exited with 7.
- **Cause.** Launchers took two worlds' digests for their lists. But [a set's digest](../repairs-on-runs.md#the-digest) also depends on the changes that led to it.
- **Fix.** Each launcher hashes the list of the world's meeting. A launcher whose ranks were killed for the change still says so, and that excuses a failure as before.
- **Cost.** One pass over four bytes a rank, at each world's start.
- **Test.** `test_a_set_that_is_changed_and_changed_back_does_not_run_the_program_again[back]`.

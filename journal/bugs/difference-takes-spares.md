# A difference ignored `--on-failure`, and took the job's spares

- **Found by** a model tester.
- **Showed as** a part of a shrinking pool that used up every spare.
- **Cause.** `pset_change_combine` has no repair, so the command dropped its flag and the set replaced its dead.
- **Fix.** The flag counts. Without it, an intersection or a difference is repaired as its first parent is.
- **Cost.** None.
- **Tests.** `test_a_difference_is_repaired_as_asked_or_else_as_its_first_parent`.

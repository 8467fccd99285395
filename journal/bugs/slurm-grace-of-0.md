# PSET_GRACE=0 waited without a limit

- **Found by** a model tester.
- **Showed as** a failed job that stayed.
- **Cause.** `timeout 0` has no limit.
- **Fix.** The wait is skipped.
- **Cost.** None.
- **Test.** `test_a_grace_of_0_waits_for_no_program`.

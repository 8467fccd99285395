# A detach freed what a waiting `pset_check` used

- **Found by** a model tester.
- **Showed as** a read of freed memory under valgrind.
- **Cause.** The check did not hold the link and the member, as other calls do.
- **Fix.** Its slow path holds them, and stops waiting at a detach.
- **Cost.** None on the fast path.
- **Tests.** `test_a_detach_frees_nothing_that_a_waiting_check_uses`.

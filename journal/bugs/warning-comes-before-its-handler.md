# A warning could go to MPICH's handler as the program replaced it

- **Found by** a test that hung once on busy cores. The cause is by reading, and was then staged.
- **Showed as** a rank that never got its warning.
- **Cause.** A handler was reported before it was set. `/proc` already showed MPICH's, so the launcher sent the warning in between.
- **Fix.** A handler that replaces a library's is reported after it is set.
- **Cost.** None.
- **Test.** `test_a_warning_waits_until_the_programs_handler_has_replaced_mpichs`.

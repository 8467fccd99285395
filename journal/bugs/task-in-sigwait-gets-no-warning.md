# A task's program that slept in `sigwait` got no warning

- **Found by** a test of another fix.
- **Cause.** The supervisor went by the blocked signals in `/proc`, and Linux unblocks them during that call.
- **Fix.** It heeds the preloaded library's word, as the launcher does.
- **Test.** `test_a_warning_reaches_a_tasks_program_that_sleeps_in_sigwait`.

# A launcher's slow leave passed for a crash

- **Found by** a test.
- **How it showed.** `test_a_launcher_that_is_asked_to_leave_is_no_fault` failed once under overload. Its log was not kept, and 25 runs beside busy loops passed. Rounds of 2 s make its last assertion fail.
- **Cause.** A signalled launcher gave its slots' leave 1 s, and then exited, which is a crash.
- **Fix.** It waits for the process timeout, after which the slots would be lost anyway, or for `--grace` if that is shorter.
- **Cost.** A signalled launcher without a majority takes up to 5 s to exit, and not 1 s.
- **Test.** `test_a_launcher_that_leaves_while_rounds_are_slow_is_no_fault`.

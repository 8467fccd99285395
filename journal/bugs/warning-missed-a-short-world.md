# A warning missed the worlds that were short

- **Cause.** A launcher told only the runners that it had. A short world took the slots of the members that had obeyed the warning, and ran unwarned into the time limit.
- **Fix.** The launcher keeps the view that it had at each warning. A later runner is owed the warning by the rule for a lone world's spare: only if its attempt was already the one to come.
- **Not warned.** A world that `pset start` starts afterwards. The signal may have meant "save now", and would then stop every later cycle.
- **Test.** `test_a_warning_waits_for_a_short_world_but_not_for_one_that_is_started_later`.

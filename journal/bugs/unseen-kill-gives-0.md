# A kill that nobody reported gave 0

- **Found by** expected failures among the tests.
- **Showed as** 0 without results, before Linux 6.15, for a rank or a task that was killed behind a static wrapper as it wrote them.
- **Cause.** Such a kill looks like a Go program's exit, and was taken for one.
- **Fix.** An end of which nothing tells gives 74. Wrappers now report successes too, so that silence is never the evidence.
- **Cost.** A datagram for each child that a rank reaps. On those kernels a Go program behind a static wrapper needs `--trust-wrapper`.
- **Tests.** `test_a_kill_after_finalize_is_seen_behind_a_static_wrapper_without_pidfds`, `test_a_kill_is_seen_without_pidfds_and_without_the_preloaded_library`.

# What had detached was sometimes killed at a clean end

- **Found by** `test_what_has_detached_is_left_alone_after_a_clean_end`, which failed once. The cause is by reading, and was then staged.
- **Showed as** a detached copy that never finished.
- **Cause.** `pset run` signals its launchers at the end. One that read the signal first quit as if another world could follow.
- **Fix.** It asks its daemon once more after it has left.
- **Cost.** None.
- **Test.** `test_what_has_detached_is_left_alone_though_a_signal_comes_with_the_end`.

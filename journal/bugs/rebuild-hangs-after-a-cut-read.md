# A rebuild hung after a death amid long reads of a window (open)

- **Found by** `test_a_window_can_be_freed_after_a_death_has_cut_a_long_read`, once, in CI.
- **Shows as** no rank finishing within 60 s, after the spare has started.
- **Cause.** Not traced. The test is expected to fail in that way only, and not strictly, since the race is not forced.

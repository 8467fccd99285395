# Commands took an incomplete log for the whole history

A model tester of the operator's tools found these. Each test was seen to fail without its fix.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pset diff NAME` showed an old change as the last, and exited with 0 | It read up to the damage | It exits with 1 unless both versions are given | `test_a_damaged_log_gives_no_verdict_on_what_may_lie_beyond_the_damage` |
| `pset get NAME@V` said "no set named" of a committed set, and exited with 2, on a full disk or in another user's folder | Only damage counted as a reason for doubt | Any known gap does: it names that, and exits with 1 | `test_a_log_that_a_full_disk_has_left_behind_denies_no_set` |
| Root was told that no daemon runs in another user's folder | The search for a daemon dropped the refusal | It passes that on | `test_a_strangers_daemon_is_not_called_missing` |

**Cost.** A mistyped name exits with 1, not 2, on a node whose log may be behind.

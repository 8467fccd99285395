# Checks that had been eased

A model found these by reading the changes since 0.5.0. None of the stricter checks has shown a fault of the product.

| Check | What it let pass | Now | Shown to fail by |
| --- | --- | --- | --- |
| The simulator's last blow | Any delay in a verdict on a frozen daemon, since it took its limit from `Patience` | The manual's figure | The planted `late-verdict-on-a-daemon` |
| The independent check's skips | Any skip after one torn log | Half of the disks must be new, torn, emptied or spoilt, and not admitted since | `a_skip_with_under_half_of_the_disks_in_doubt` |
| The drill's skips | All of a run's, if any daemon restarted without a majority | Only those seen after half were killed within 10 s | `Checker.RejectsASkip…` |
| The independent check's commits | Any `UNDERCUT` | Only for the repeat of an open try, on a version that nobody had seen superseded before | `a_first_try_is_undercut`, `an_old_version_is_undercut` |
| The planted `double-attach` | Only two named faults caught it | A script does too | `AnAttach.*` |
| A daemon that is long in reading its log | A reading that was not long | It asserts the time | |

Both checks of skips allow for a tenth of the seats being absent: `Tally::without_risks` needs a majority of the whole roster to be sound and heard.
One cause still excuses all later skips of a run.

## Expected failures that could pass

Three marks in `test_shortage.py` were not strict.

| Test | Now | Runs |
| --- | --- | --- |
| `…over_a_busy_link[10]`, `[8]` | Up to 13 pauses, with a check after each | Each of 10 failed by the third |
| `…on_a_very_slow_link` | Three pauses and up to 30 restarts, with a check after each. About one restart in three starts the jam | Each of 16, with one pause, failed by the sixth restart |
| `…goes_though_its_daemon_lags` | It must fail with the promised 10 s, and pass with 120 s | 10 of 10 |

# The checks before 0.7.0

The last change of C++ was f842da40, which touched only the parser of host lists. Checks that name an earlier commit ran before it.

| Check | Commit | Result |
| --- | --- | --- |
| [The outside check](record-check-0.7-again.md), 16 parts | f842da40 | All passed. |
| 100,000 unused seeds, from 96000001 | ef940188 | All passed, and 1,624 ended early in an unsafe recovery. |
| `spec/check --full` | The model has not changed since | 85 of 85 cases passed. |
| All 13 fuzzers, for 20 s each | 26fc27fd | Twelve passed. That of host lists [found a bug](bugs/a-long-host-name-passed-the-limit.md), and passed after the fix. |
| The unit and API tests under AddressSanitizer and UndefinedBehaviorSanitizer | 26fc27fd | All 47 entries passed. |
| 177 system tests of launchers and worlds under those sanitizers | 26fc27fd | There was no report, and one test failed. |

The system tests ran without the leak check, with a plain `libpset` for Python, and without Open MPI 5, where the sanitizer's runtime refused to start. ThreadSanitizer did not run.

The failed test is `test_a_cut_off_node_spoils_nothing_and_comes_back_as_spares`. It wants no rank to get SIGCONT after the restart. Under the sanitizers it failed in 30 of 60 runs.
In the four that were read, the ranks that got the signal were the new world's, and the ousted rank stayed stopped. The release build passed 28 of 28, so the test was left as it is.

## An idle launcher

Four nodes ran four sleeping ranks each, with both releases side by side, three times. In 40 s a launcher and its helpers used 5.7 to 5.9 ms of CPU a second, against 5.3 to 5.4 in 0.6.0.
That **misses** the goal of no more than 0.6.0. With `--slow-window 0` it was 5.7 to 5.8, so the measuring of speed is not the cause, and the cause was not found. A daemon used 3.6 to 3.7, against 3.9 to 4.1.

## Not tried

No machine with a GPU could be had, so `--gpus-per-rank` has still met only pretend devices.

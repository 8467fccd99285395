# A jam on a link of 1 Mbit/s evicted an emptied daemon's live process

- **Showed** in about 1 run of 80 of `test_a_dead_process_beside_a_live_one_goes_though_its_daemon_lags[120]`, which was for a while eased to an expected failure that was not strict.
- **Found by** printing the voter's state at each Beat in 200 runs, 40 at once on three cores. Two runs evicted, and about ten more came within 2 s of it.
- **Causes.** The daemon called itself ailing, and was judged after the process timeout.
  1. Only the arrival of its very next entry excused it. Its pull also waits for seconds behind the archive for its own disk, and behind entries that another peer has sent too.
  2. Once its first backlog had come, it counted as unadmitted after 1.2 s, although its admission lay behind further long entries. This is why [an earlier attempt](backlog-passes-for-stuck.md) to excuse every backlog failed.
- **Fix.** One rule covers both: while a daemon lags and parts of long messages reach it, no time counts against it. The rule for a lag that grows is deleted.
- **Result.** No run of 200 evicted, and the longest time for which the coordinator found the daemon unwell fell from 5.1 s to 0.5 s.
- **Cost.** A node whose link stays slower than the log is never evicted for that, so its sets' meetings wait for it. A layout's `meeting_limit` does not bound that wait, since a lagging daemon excuses its processes. With 7 Mbit/s of log on links of 1 and 4 Mbit/s, meetings came 20 to 35 s apart. `test_a_link_that_is_slower_than_the_log_holds_up_no_meeting` is the expected failure.
- **Tests.** That test must pass again. `SlowLinks.ABacklogThatGrowsCostsNoProcess` failed every time before.

Eight repeats of every expected failure, 56 at once, showed that two more on slow links rest on luck. The bug failed to show in 3 of 8 runs at 10 Mbit/s, and in 1 of 8 at 400 kbit/s.
Those marks, and the one at 8 Mbit/s, are not strict. The simulator's tests of the same bugs are.

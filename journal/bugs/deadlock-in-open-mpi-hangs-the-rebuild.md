# A deadlock within Open MPI held up a rebuild for good (open)

- **Found by** a review of [such a deadlock](rebuild-hangs-after-a-cut-read.md).
- **How it showed.** No rank made way after 15 s, and all waited at the meeting.
- **Cause.** The watcher counts that time, but it polls, and so was stuck too. The launcher excuses a rank that is in a rebuild.
- **Tried, and undone.** A thread that never entered MPI killed the rank after 15 s. It [killed sound ranks too](deadlock-guard-kills-a-slow-rank.md).
- **Two runs that pset can't tell apart.** The plays `endless_poll` and `slow_poll` of `window_plays.c` are the same for 18 s. Then one goes on, and the other never does.
- **Test.** `test_a_rank_whose_poll_never_returns_in_a_rebuild_makes_way` is expected to fail. It puts the deadlock there itself; the only real one that is known has been fixed.

# A deadlock within Open MPI held up a rebuild for good

- **Found by** a review of [such a deadlock](rebuild-hangs-after-a-cut-read.md).
- **How it showed.** No rank made way after 15 s, and all waited at the meeting.
- **Cause.** The watcher counts that time, but it polls, and so was stuck too. The launcher excuses a rank that is in a rebuild.
- **Fix.** While a rebuild leaves its old communicators, a thread that never enters MPI counts as well.
- **Cost.** A brief thread for each rebuild. A rank is also replaced if the program's own callback, such as a reduction's, holds a poll for 15 s there.
- **Test.** `test_a_rank_whose_poll_never_returns_in_a_rebuild_makes_way`; its play hung on the old code.

# The first start on a long log of format 1 to 3 evicts nobody (no bug)

- **Suspected** by a review of [a benchmark](../figures-of-the-parts.md), in which a lone daemon's first start took 5 to 26 s.
- **Played.** Three real daemons started together on 349 MiB under a header of format 3, with 3,500,000 meetings. They read for 3 s, replayed for 20 s, and kept the rank.
  So they did with a CPU hog on the core of the rank's daemon.
- **Why.** An upgrade restarts all daemons, so the job waits for the slowest reader. A daemon answers Beats during the replay.
- **Test.** `test_a_restart_of_all_waits_for_a_daemon_that_is_long_in_reading_its_log` slows one node's reads beyond the process timeout.

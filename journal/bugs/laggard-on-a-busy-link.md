# A paused daemon on a busy, slow link stayed behind (partly open)

- **Found by** a model tester who read other systems' bug reports, at 2d1fe0e. A link of 20 Mbit/s that the log filled to 31% stayed full after a pause
  of 3 s, and the daemon stayed 20 to 40 entries behind. It showed sooner since a3c1113 made that load's entries larger.
- **Cause,** from a trace of what the daemon received. Its parent still had every missed entry in its queue, in order. But Beats overtake those, so between two entries the daemon
  pulled from another peer, got a snapshot, and needed the archive too. The parent's queue then brought only stale entries, with a quarter of the link, and never drained.
  Each later pull met a newer snapshot.
- **Fix.** `Pushes`: no pull while waves bring the next entries and gain on the log, history waits meanwhile, and entries beyond a gap are kept.
- **Tests.** `Laggard.*` in `catch_up_test.cpp`, and `test_a_paused_daemon_catches_up_over_a_busy_link[20]`, which failed before.
  Three of `Laggard.*` fail without `Pushes`, and the fourth without its limit on the wait.
- **Cost.** After a long entry a pull can be 200 ms later, and 800 ms if the parent's link is slower than the log. A daemon with a gap holds up to 8 MiB more.
- **A mistake on the way.** History at first waited without a limit, and a peer's "I have more" was cleared only by a pull. So the daemon kept up, but never filled its archive.
- **A wrong guess.** The pacer's last change, d022347: without it 4 of 5 runs still failed.
- **Still open** with the link 64% full (`…[10]` fails now and then) or 80% full (`…[8]` failed 6 of 6). The parent's queue of 4 MiB overflows, and pulls compete with it. Not tried: the parent could drop
  the queued entries that a pull shows to be stale.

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
- **Second fix.** One stall of 200 ms still led to a pull and a snapshot, after which all that the parent sent was stale. Replies and pulls now name their sender's commit, and the peer takes
  those entries out of its queue (`Freight::withdraw`, with a unit test). Traces show the parent's entries skip ahead. It does not end the fault.
- **Still open** with the link 66% full or more, also after a restart of 0.3 s or a cut of 0.5 s: by the second or third, the daemon stays 15 to 40 entries behind. Its parent and a peer then send the same entries,
  and each snapshot adds archive to fetch. `…[10]` fails now and then, and `…[8]` mostly.

| Tried, with real daemons on 8 and 10 Mbit/s | Result |
| --- | --- |
| While long messages arrive, repeat a pull 400 ms later, and let history wait | Recovered from more first outages, but stayed behind by the third in 4 of 4 runs. Taken out |
| With that, leave the link to the waves after a pull that was slow | No better, and at 81% it stayed behind with a tenth of the link idle. Taken out |

A cure needs one sender at a time for a laggard, which pushes and pulls that don't know of each other can't give.

## One sender at a time

- **Fix.** A daemon that has lacked a committed entry for 200 ms, and has pulled, says so in its replies (`Up::pulls_from`). Parents and observers then send it no entries, and drop those that are queued.
  It has one pull out: only the last pull's answer brings the next, and none is repeated while long messages arrive. The archive waits while the lag shrinks or the next entry arrives.
- **Result,** with real daemons on 10 Mbit/s, three quarters full. After each of three restarts the old code stayed 22 to 46 entries behind. The new was within 6 after 3 to 4 s,
  and fell back by up to 18 with each stretch of archive. After a pause of 3 s it takes 10 s, which is the backlog divided by the link's spare rate.
- **Tests.** `Puller.*` and `SlowLinks.ALaggardThatPulls…`. On real daemons, `test_a_paused_daemon_catches_up_over_a_busy_link[10]` still fails now and then. A looser test in its place passed without the fix too, and was dropped.
- **Cost.** A field in each reply. A laggard's lost pull is repeated up to 800 ms after the last piece, where it was 400. A round that needs its vote just as it has caught up can wait for its repeat.
- **Still open.** A trace shows that the load fills 8 Mbit/s to 94%, and not to 81%. With no byte sent twice the daemon stays 12 to 30 entries behind there, since even a snapshot is that old.
  Only a coordinator that slows changes would cure it. `test_open_fault[AnOutageOfANearlyFull]` replaces the two cases that failed now and then.

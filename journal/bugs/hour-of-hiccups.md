# The hour of hiccups evicted live nodes

- **Found by** `scenarios/long/hiccups.toml`, [before firewalls were noticed](../measuring-a-silence.md#the-last-hour-of-hiccups).
- **Fix.** See [the firewall](firewall-evicts.md) and [a cut behind a new one](cut-behind-a-new-firewall.md), which also give the cost.
- **Test.** The hour passed unchanged at c71b0e3, once, on three cores of its own: 586,472 operations, 180 restarts and no false eviction. The machine's
  wall clock jumped by about 95 s during it.
  At ab2a4e8 it [evicted one node](own-stall-delays-the-call.md). With that fixed, it passed unchanged at 8c68f62, on three cores of its own. 8866b7f has changed the relay since.
- **Not explained:** the one eviction after a quick restart in the earlier run. Its logs were not kept, and it ran beside builds that stretched its cuts of 0.5 s to 1.5 s, so the
  restart may have been as late. It did not come again in 1,780 restarts of 0.2 s at c5c9831: two a second among 102 nodes, on four busy cores and beside pauses of 3 s.

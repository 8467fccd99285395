# A cut of 0.5 s evicted a node behind a new firewall

- **Found by** reading. The drill then showed it in 4 of 8 cuts, each 0.1 s after a firewall had begun.
- **Cause.** No probe and no new link gets through, and the open link is silent until TCP's second retry, some 0.62 s into the cut. The verdict came at 0.555 s.
- **Fix.** A parent holds the verdict back until a retry from after the ride-through has gone unanswered, as `TCP_INFO` shows. An answer then counts as an outage
  that ended well, which gives the nodes below it time too.
- **After it,** 11 such cuts, three of a whole rack, evicted nobody.
- **Tests.** `Paths.AShortCutJustAfterANewFirewall…`, for which the simulator's links now stall and retry as TCP's do, and `scenarios/hard/new-firewall.toml`.
  The first replaces a script that stood for the stall with a real cut of 0.7 s, which may evict. The simulator still closes a dead node's links at once, so its limits don't include the wait.
- **Cost.** A node that falls silent is judged about 0.16 s later: in three alternating runs of `silent-node` at 2,500 nodes, the medians went from 665 to 671 ms to 802 to 862. A killed daemon, whose links are reset, is not.

| Not built | Why |
| --- | --- |
| Look for firewalls with every Beat | It only narrows the window, for 16 times the probes |
| Keep a spare idle connection to each node, which has no back-off | It fails when its holder is in the same cut |
| Wait a whole node timeout for every silent node | It costs 0.45 s |

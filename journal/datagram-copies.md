# A repair under packet loss

**Problem.** A repair takes five packets for each daemon, so at 1% loss a large job loses some in every trip. Each is the last on its link,
and waits for the next Beat or for TCP's 200 ms. A crash took four times as long as in a quiet job.

**Decision.** Keep TCP, and [repeat its unacknowledged bytes](../docs/protocol.md#lost-packets) in datagrams. The rejected options were weighed by argument.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a copy holds | The message, with a window against replays. TCP would bring it again 200 ms later, which the lookout would take for new life. Parcels and testimony could overtake each other, and a message would have to fit one packet | The link's bytes, with their offset. The receiver's count of bytes is the replay window. Each message comes once and in order, so to the lease, freshness and the simulator a copy is only an early retry |
| How loss shows | A receipt from the peer: another wake-up for each message | The kernel's count of unacknowledged bytes. A mark on the frame has the receiver acknowledge at once, unless it replies |
| Beats | Always watched: a timer and more packets at each idle relay | Watched only for 60 s after TCP has lost a packet |
| A cut | Copies until it ends. A parent would then hear a child whose link is still stalled, which the wait for TCP's retry does not expect | None once TCP has retried in vain |

**Measured.** `scenarios/tail/crash-*.toml`, shortened to 30 crashes 0.713 s apart, with `--nodes 150` (170 daemons, 2,720 processes), on 3 cores of a busy 32-core machine.
Each entry is one run's median / worst `repaired_ms`. Versions ran in turn, and every run passed the drill's checks.

| Scenario | Before | Copies after 2 ms | After 6 ms |
| --- | --- | --- | --- |
| Idle | 49 / 55, 46 / 54 | 57 / 77, 47 / 54 | |
| 1% loss | 198 / 420, 195 / 413 | 87 / 128, 69 / 88, 75 / 91, 69 / 84 | 68 / 78 |
| Peak, with stalls of 200 ms | 180 / 314, 200 / 440 | 165 / 363, 101 / 266 | 127 / 277 |

Under loss the median is now 1.5 to 1.6 times idle, and the worst 2.3 times at most. The drill lost datagrams too: 120 of 12,056.

2 and 6 ms can't be told apart here. Under loss, 2 ms sent 12,000 datagrams and 6 ms 4,800, beside 250,000 segments and 1,500 of TCP's own repeats:
a daemon that waits for a core acknowledges late. At 2,500 nodes that mattered, so the wait [now follows the Beats](repair-at-peak.md). Without loss the wait is 16 ms,
and a run sent 210 datagrams, and 11% more segments for the prompt acknowledgements.

**Not covered.** A new link's handshake, freight, 'latest' and fences still wait for TCP. Thirty crashes give no p99. Bursts of 10 ms (`crash-bursts.toml`) took 65 ms at 260 nodes, as plain loss did, in one run of ten.
The simulator has no copies, so it shows the job with UDP blocked.

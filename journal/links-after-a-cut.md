# Links after a short cut

**Problem.** A cut of half a second evicts nobody, but TCP goes on waiting after it: for its next retry on an
open link, and for our 400 ms limit on a dial.

Two transports in a network namespace, a message every 100 ms, echoed; 20 cuts of 450 to 550 ms by nftables for each
row, on a busy machine. Milliseconds from the heal to the next echo:

| Link | Option | Median | Most |
| --- | --- | --- | --- |
| Open | Nothing | 150 | 230 |
| Open | `TCP_THIN_LINEAR_TIMEOUTS` | 150 | 230 |
| Open | A new dial when a probe is answered, without and with that option | 99, 58 | 101 |
| Being dialed | Nothing | 301 | 363 |
| Being dialed | A new dial when a probe is answered | 0 | 1 |

We expected the socket option to stop the doubling of retries. It changed nothing, and was removed. The
new dial stayed. On an open link the 100 ms that remain are the wait for the next message, since what the old link
holds still comes at TCP's pace. The old link is not closed, so nothing is lost. Pairs of daemons that don't probe each other gain nothing.

**Probes and the backlog.** A paused daemon accepts nothing, so probes would fill its backlog of 4,096, and its
kernel would then fall silent as if the node were dead. With `TCP_DEFER_ACCEPT` a connection waits outside
that queue until its first byte, and the probe's reset removes it.

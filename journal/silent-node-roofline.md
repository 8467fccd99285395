# Why a silent node takes 715 ms, and not 660

The simulator, which has no CPU cost, evicts a node of 100 after 559 to 657 ms over 50 phases of the Beat, and after 608 in the mean.
The drill's mean stages are from the runs of `silent-node` at 2,500 nodes of 16 in docs/performance.md.

| Part | Least, in ms | The drill's | What it is |
| --- | --- | --- | --- |
| `other` | 50 | 46 to 54 | The wait for the next Beat, from which `silence` counts. Nobody asks the node anything before that |
| The ride-through | 500 | 500 | |
| The rest of `silence` | 55 | 73 to 79 | 25 until the parent doubts, 5 until it tells, 5 for the next Beat's jitter, and 20 of probes after the verdict's Beat. The excess is probably that Beat's way through the tree |
| The repair | 62, an idle crash's | 87 to 129 | 40,000 processes wake twice on 32 cores |
| Sum | 667 | 715 to 743 in the median | |

So 660 is below this design's floor. At peak `other` is about 100. Beats are then up to 200 ms apart, which would explain it; that was not traced.

| Not done | Gain, reckoned | Why |
| --- | --- | --- |
| Count from the node's last reply | 100 | A cut of 0.4 s that begins just before a Beat would use up the ride-through |
| Count from the first unanswered Beat | 30 | Its reply may only have been lost or slow, and the cut have begun later |
| Doubt after 10 ms | 15 | Every reply that waits 10 ms for a core would draw probes, and [probes have starved nodes](measuring-a-silence.md#probes-made-an-outage) |
| Probe for 10 ms after the verdict's Beat | 10 | Half as many probes against loss, and less than the 15 ms between the usual ones |
| A Beat every 50 ms | 25 | Twice the idle load, and no gain at peak |

## A rack's second node

It waited 300 ms for more of its rack, and then for the next Beat, since no timer ended that wait. But a parent tells of a node's silence about 100 ms before the node counts as a suspect.
The wait now lasts while any of the rack's nodes is in doubt, so its fixed part can be shorter.

Simulated. The last columns count the runs of 100 that took 1, 2, 3 and 4 versions, when eight nodes fail at random times.

| Fixed wait | Second node, mean ms; a lone one takes 608 | Within 2 s | Within 3 s |
| --- | --- | --- | --- |
| 300 ms, as before | 983 | 70, 29, 1, 0 | 32, 56, 12, 0 |
| 150 ms | 758 | 63, 35, 2, 0 | 23, 48, 28, 1 |
| **150 ms after the second death, and 300 after later ones** | 758 | 68, 31, 1, 0 | 31, 56, 13, 0 |

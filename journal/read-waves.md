# When Beats for 'latest' go back to back

**Problem.** Beats for readers had a fifth of the time, so a steady reader waited up to five Beats' time, and the job's cores
stood idle while etcd served more reads.

## Options

| Option | Verdict |
| --- | --- |
| No rest at all | Rejected on paper. At 8 reads a second on each node, a wave every 10 ms wakes eight daemons for each reader. That fills a dense machine, and on real ones it is noise for the program |
| A rest that shrinks as readers come | Rejected on paper: about half as many waves again at that load |
| Hold all read Beats from a verdict to its outcome | Rejected: a member that blocks in `pset_latest` could not arrive |
| **No rest once about half of the roster has asked within 25 ms** | Kept. The wave is then about a quarter of what those asks cost. Slow Beats, and the 100 ms after a verdict, keep the rests. A job of up to 18 nodes is always such a crowd |

An ask now counts its readers. Two smaller changes came with that. An Append's quorum answers the asks that came before it,
and the desk's own probes, which count as no reader, wait for a wave that goes out anyway. **Neither showed a gain**
beyond the noise: see the daemon's row in [changes a second](changes-a-second.md).

## Reads a second

`bench/rates/run --calls latest`, three passes in turn, on 2 hardware threads of a busy machine. 150 nodes there are as dense as 600 on 8.

| Nodes | Before | After | etcd |
| --- | --- | --- | --- |
| 5 | 4,393; 4,774; 5,211 | 9,938; 9,097; 9,744 | 1,334; 1,176; 2,083 |
| 50 | 2,935; 3,030; 3,831 | 4,848; 4,884; 7,920 | 2,591; 3,694; 3,708 |
| 150 | 4,189; 3,893; 4,118 | 7,359; 5,758; 6,977 | 4,633; 6,468; 4,821 |

## Roofline

`strace` shows that a read wakes a leaf's daemon three times (ask, Beat, answer) and its process once, with nothing to spare.
At 150 nodes that cost 250 to 310 µs, so two threads allow 6,400 to 8,100 reads a second; the job reaches 90% of that. Only a
lease could take out the Beat's wake-up, and it would put clocks into the promise.

# A blackout at full size

**Problem.** `scenarios/hard/blackout.toml` with 2,550 nodes did not settle within 10 s. Five of those
seconds were the process timeout, and the rest was CPU. Every run below was on a 32-core machine shared
with other work; *idle* is the share of its cores that was free just before the run.

## Who died while the daemon was down

| Option | Verdict |
| --- | --- |
| Pids and start times on disk | They mean nothing in another PID namespace, and a wrong guess evicts a live process |
| The boot id | Tells only of reboots, and some containers have one of their own |
| A lock for each process id | A process can die after its attach commits and before it learns its id |
| A lock for each OS process, which the daemon ties to the attach's request id before sending it | Chosen |

A free lock proves a death only if it was once held *on this very file*. So the daemon records a tie
only after seeing the lock, and seals it with the device, inode and host name. An inode's number can't
be reused while a live process has it open, so no copy can pass for the original. A process keeps its
locks on earlier files, in case one is put back. The local protocol gained one optional field. With the
released `libpset`, a 60-node blackout passed in 5.6 s, by the timeout. No real reboot was tried.

## The CPU

| Waste | Change |
| --- | --- |
| Each of 22 batches of new spares made an epoch, which woke every process | Filling waits for the end of the flood, or 3 s: 2 versions for 23 |
| A hash-table node for each crashed rank, moved at each repair | Ranks with the same past share one record |
| Daemons and processes looked up each of 40,800 departed ids | They match their own few against the runs |
| A replay made news for nobody, and a newcomer had to follow the rest of it | No news before the first welcome; newcomers wait for the replay |
| News was decoded and encoded again, and listed 40,000 enlistments that no process reads | The needed fields are copied as bytes |
| Decoding attachments, field by field through calls, into a growing vector | Counted first, and inlined |
| Page faults, a sixth of the daemons' time at start-up | The heap keeps 3 MiB, and a relay sends each large copy before it makes the next |

One daemon's start on a 1.9 MB log went from about 28 ms of CPU to 18. Two larger steps were not
taken. A packed form of attachments would halve the log, but earlier builds would skip it in silence
(it [came later](restart-under-load.md), with a new format version).
Snapshots would end the replay, but need a second file that agrees with the log on a torn or old disk.

| Code | Idle | Settled after | Peers | MiB |
| --- | --- | --- | --- | --- |
| Before | 78% | 8.5 s | 132 | 22.3 |
| Before | 65% | **failed** | 150 | 24.0 |
| With the locks | 58% | 4.8 s | 118 | 21.5 |
| And cheaper applying | 62% | 4.5 s | 100 | 18.8 |
| And the heap | 27% | 8.7 s | 119 | 16.1 |
| The same | 25% | **failed**; 448 processes also missed `catch_up` | 117 | 16.0 |
| And one epoch for a flood | 34% | 7.6 s | 117 | 15.4 |
| The same | 85%, 67%, 94% | 4.1, 2.6 and 2.9 s | 79, 116, 85 | 14.3, 13.9, 15.6 |

The second failure is what showed the 22 epochs. Peers still pass 100 when the cores are saturated; see
[speed at full size](speed-at-full-size.md#not-fixed).

Start-up with 1,000 sets, in alternate runs with no traffic: 4.3, 6.3 and 5.1 s before (idle 94%, 66%,
91%), and 4.4, 3.7 and 4.0 s after (95%, 86%, 93%). The whole run's CPU fell from 152 s to 126. What is
left is flat: the kernel's sockets, authentication, and the drill's own reading of the sets.

## Whole lists

| Option | Verdict |
| --- | --- |
| Log the whole list in an entry of its own | The next repair would wait behind it |
| Keep old lists in memory | Memory would grow with history |
| Repeat a slice as a splice that changes nothing | Each would use up the rank index that versions share |
| Repeat a slice in a field of its own | Chosen. Earlier builds skip it, and walk back further |

A repair of a shuffled list now logs a few hundred bytes more, from version 64 to 512 on. With 40,000
shuffled processes on 41 nodes and 530 changes to one set, the largest late record fell from 34,734
bytes to 429. That run's drill could not make all of its publishes happen; a second made them all, and
the cause is not known. The 0.5 s repair itself was not timed again with 2,550 daemons.

## Wrong guesses

- The first try at that timing killed a process every 0.25 s. That is within the burst's quiet time, so
  530 crashes made about 60 versions. The second spread its changes over three sets, and no large list
  came due.
- Excerpts at first began with version 2, and broke the test that a repair logs under 256 bytes. They
  are of no use that near to version 1, so they now begin later. That test does not cover later versions.

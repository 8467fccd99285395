# A second record check of 0.7.0

A model that wrote none of pset's code listed what the project's brief and the manual promise about the core, lost nodes off loopback, `pset_follow`, `pset_rebuild_any` and flushes.
It recorded real clients while nodes failed, and checked each record against that list. It found [one bug](bugs/followers-woken-with-their-neighbours.md), which is fixed.

The checker is not in this repository. It has 14 parts, which take about 190 s on one machine with 32 cores. That machine's load average was between 20 and 250.
The jobs had 3 to 40 nodes, and off loopback each node had a network namespace on a bridge. The last play, on 23528bb6, passed whole. No job had several worlds.

| Figure | Measured |
| --- | --- |
| From a node's silence to its verdict, with side paths | 0.54 to 0.75 s |
| The same without IPv6, or with only IPv4 cut | up to 1.75 s |
| The longest that a rank ran after its node was cut off | 0.54 s |
| The least time for which such a rank had been stopped when a successor started | 0.26 s |
| The last verdict when 19 of 40 nodes could send but not receive | 7.7 to 7.9 s |
| The wait for a last copy before a world read the disk, when all holders of an unflushed commit had lost power | up to 18 s |

## Two checks that were replaced

[The first check](record-check-0.7.md#the-checks-that-failed) left two failures. In both, the check asked for more than the brief and the manual do.

**A verdict on a node that sends but receives nothing.** The old check gave it 4.7 s, as for a silent node. The manual gives it the process timeout and a burst, which are 8 s.
The new check allows 8.5 s, which is a later limit than the old one. Every such cut now lasts long enough for it to apply. Other cuts keep the old limit.

**A rebuild after `OUT_OF_TOUCH` about another set.** The client applies that report to the whole attachment, and must. A program may check its component's set, and then rebuild on the union.
If the rule held only for the checked set, that rebuild would ask for no new version. It would wait for peers that work on, or take a checkpoint's meeting for its own and roll back alone.
The manual now says that any set counts, and a unit test holds the client to that. The check now accepts a skipped meeting after any report, if the attachment had been given that version by then.
In return it demands that no later rebuild gives any of those versions.

## Mistakes of the checker

- It started daemons on interfaces whose IPv6 addresses were still being tested for duplicates. Then 6 of 15 first verdicts kept the ARP wait, and none of 14 did once the addresses were usable from the start.
- It cut off a node within 5 s of a flap. Verdicts then took up to 1.6 s, which [patience](../docs/protocol.md#time) allows, so it now leaves that time.
- It confused a process's ids before and after a rejoin, expected wake-ups of watchers whose node had lost power, and compared microseconds with the log's milliseconds.
- After a job had gone back to an earlier checkpoint, it waited for a commit of the previous job's highest number.

## What was not checked

There were no routers, drifting clocks or shared file systems. Of the flush, the plays left out `--flush-width`, a hung folder, the trial of an earlier checkpoint, `pack` and `unpack`.
The checks of the core, the ensembles and the flushes were shown to catch forged records, but those of promise 7 and of the verdicts' times were not.

# One scheduler at the coordinator

**Problem.** Attaches and roster changes each had a rest of their own, and users' changes had none. In a flood of writes the
coordinator committed rounds as fast as a majority could sync them. The daemons kept up, at under 1% of a core each; the
processes, which apply every epoch, fell seconds behind, and a repair waited behind all of that.

## The signal

A commit's time misses what comes after it. I considered having each process report how far it has read, and rejected it on paper: a program that
only polls now and then, or is frozen, looks just like an overloaded one. Where processes share cores with their daemon, their load shows in how soon
it answers a Beat, which costs no message and no field. Where they have cores of their own, they do about the work that the daemon does.

## Steps

The flood is that of [flow control](flow-control.md), which all rows include. Each figure is one run on a machine that others were loading heavily.
Unloaded, the repair took 0.70 s, or 0.84 s with an OS process each.

| Step | Rebuilt | With an OS process each | Writers | Most memory |
| --- | --- | --- | --- | --- |
| No scheduler | 4.3 s | never | answered or in doubt after 2 to 3 s | 8.7 MiB |
| Rest for twice a Beat's whole time, 0.5 s at most; 4 epochs or more | 0.82 s | 7.7 s | nearly all timed out in doubt | 10.4 MiB |
| The same, 16 epochs or more | 1.15 s | 4.2 s | the same | 11.0 MiB |
| Only its time beyond the usual, 1 s at most; 8 or more | 0.87 s | 1.2 s | the same | 9.3 MiB |
| **And refuse what would wait an eighth of its timeout** | 0.78 s | 2.2 s | refused at once, or answered within 3.5 s | 2.5 MiB |
| And let each request draw its limit, from a sixteenth to a quarter | 0.74 s | 2.3 s | the same | 2.4 MiB |

- **Wrong guess:** that a Beat's whole time was the cost. On a busy machine every Beat is slow, so bulk always took the longest rest, and that rest had to be short.
- **Wrong guess:** that slowing writers was enough. Callers who don't wait for each other just make the queue as long as their timeout, and then nobody learns
  any outcome. Refusing everyone would break a job whose ranks each publish once at the start, so the caller's own timeout decides.
- The drawn limit was meant to stop a whole beat's offers from coming in whenever the queue dips. It gained nothing, and was dropped.

## What is left

The queue still outlasts a flood by about 3 s, where the goal was 1. With an OS process each, waking all of them for every round is most of the cost: the repair
was not reliably within twice the unloaded time, and the changes taken in at the flood's start, before any pace was known, timed out. Waking only the processes
that wait for a changed set would go to the root of both.

## Kept

- The readers' own rest and the Beat that makes way for a repair stay in `Coordinator`. They pace Beats, which this scheduler only observes.
- A rebooted node's deaths go through `Burst` like any others. One node's come in one parcel and go at once, and after a total power cut they must be merged.
- While ranks stay vacant, newcomers get an epoch every 2 s at most. That one constant replaces the crowd's quiet time and the longest flood.

# No file on the event loop

**Problem.** Two writes were thought safe on the loop, and neither was. With standard error on a
frozen file system, each new coordinator blocked on its own "elected" line, and a repair took 12.8 s.
And one slow write to tmpfs froze its daemon for as long as it lasted: the rule that sent the *next*
write to a thread came too late.

## Standard error

A thread writes every line, whatever the output is, from a queue of 256 that drops. That replaced
three ways not to block, for sockets, pipes and terminals. The thread lives only while there are
lines. With the same frozen file system, the repair now came 0.56 s after the coordinator's death (one run;
the detector had become quicker too).

## The log on tmpfs

| Option | CPU for a commit, each daemon | Wake-ups | Catch |
| --- | --- | --- | --- |
| On the loop | 236 us (212 to 252) | 2.7 | A slow write freezes the daemon |
| Each write to a thread | 320 us (307 to 375) | 5.0 | |
| On the loop's thread, with a stand-in | 250 us (239 to 267) | 2.7 | A slow write costs the loop 10 ms |
| No sync on tmpfs | not built | | The write can block as well, and so can the look at the path |

100 daemons on 4 cores, 200 commits, median and range of 4 runs by turns; beats are included. The machine
was shared, with a load average of 57 to 85, so latencies were too noisy to rank. In a quieter series,
publish-to-all took 6.9, 8.0 and 8.8 ms on the loop, and 11.0, 11.2 and 12.5 ms with the thread. With 5
daemons the thread added about 0.2 ms.

The thread was built and used first. We had expected some tens of microseconds from it, but each of its two
wake-ups costs about as much as one of the daemon's own.

**Choice.** The loop stops, its thread sets a `timerfd` for 10 ms, writes, and clears the timer. A second thread
sleeps on that timer. If it rings, that thread runs the loop until the write returns. So the quick case costs two
timer calls and one more poll, and wakes nobody. On a real disk every sync waits, and a relay has its children to
serve meanwhile, so there the write still goes to a thread.

## Reads

Old entries are read with `RWF_NOWAIT`. A miss gives the caller "ask again", and the range is read
outside the loop. The files are opened `O_NOATIME`, since a read would otherwise write to the journal.
Sending every read to a thread would cover file systems without that flag too. But a set's history
reads many scattered entries in one call, and would have needed a cache that holds them all.

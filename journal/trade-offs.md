# Four trade-offs, built and timed

All on one quiet 32-core virtual machine, with 2,550 daemons and 40,800 processes, one run for each
row. `scenarios/trade-offs/stalled-relays.toml` kills twelve processes under 200 reads a second, and
stalls three relays for 300 ms at every other kill. *Rebuilt* is for the six kills without a stall.
*Spread* is for the six with one: from the first process that has the new view to the last that is not
itself stalled. Each is the median, with the range in brackets, in milliseconds.

| Variant | Rebuilt, memory disks | Spread with stalled relays | Rebuilt, one shared real disk |
| --- | --- | --- | --- |
| One tree, everyone syncs at once, durable meetings (**kept**) | 70 (67-77) | 97 (93-194) | 430 (407-480) |
| A majority first | 72 (67-73) | 179 (82-274) | 438 (388-481) |
| A majority first, and two trees | 159 (157-162) | 32 (30-34) | not run |
| A majority first, and meetings not synced | 66 (62-68) | 171 (82-177) | 273 (189-303) |

## Everyone at once, or a majority first

Built in `0b7ac21`: ten arcs of sixteen got the entry, and the rest got it with the decision, so that
they woke once and not twice. I expected 10% and made it the default for most of an hour. On an idle
job it gave 52 and 56 ms against 56 and 56. Under reads it gave nothing, and with a stalled relay it was
worse, probably because a decision has no reply: for six arcs nobody noticed the late relay until the next beat. Removed.
Read waves keep the idea, since no decision follows them.

## One tree or two

Built in `9cb7611` (`kTwoTrees`). The second tree does what it should: a stalled relay delays no view.
But it more than doubles every plain repair, and it can't speed up a rebuild, which waits for the
stalled node's own members anyway. Part of that cost is the trial's: arrivals took one path, whose
merging expected children from both trees. One tree stays, and mends in about 100 ms.

## The meeting's outcome

Built in `9cb7611` (`kUnsyncedMeetings`): daemons acknowledge an outcome from memory. It saves a sync,
which is over a third of the time when 2,550 daemons share one disk and little otherwise. But if
every daemon restarts while the processes live on, the outcome can be lost after some have collected
it, and promise 6 has no such exception. The durable round stays.

Dropping the round altogether was only reasoned about. A new coordinator can't learn whether a dead
node had arrived, so it can't know whether its predecessor announced success.

## Bursts

`scenarios/rack-loss.toml`: 13 nodes over two seconds, then three relays in mid-round. The other side
is a setting, `--burst-quiet 0s`.

| | Versions of a set | Rounds | Rebuilt after the last death |
| --- | --- | --- | --- |
| Hold bursts (**kept**) | 2 | 3 | 1,125 ms |
| Publish each death at once | 11 | 12 | 1,368 ms |

Each version makes every member abandon its rebuild and start another. The two times are not quite
comparable: the relays die in the first round, which comes two seconds sooner without the hold.

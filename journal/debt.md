# An unflushed commit is a debt

## The problem

Model testers lost committed checkpoints in seven ways with `--flush`, mostly in plain use. The last flush was the last step of a launcher's exit, it had one try,
and five functions each decided in their own way who must wait for it. The flush's simulation missed all of this, because it made up `need` and `Holding`, which were the code at fault.
The same testers found three limits of size: polls, renewals and the check of claims.

## The rule

`FlushState::owes` is true while a flush is open, or a commit or a rejection is not on disk. Only a flush's success or the note `FlushGivenUp` ends that.
The daemon's stakes, its departure, a world's status and a launcher's exit all ask this one function. The pure `Schedule` decides when a flush begins and when to give up, and the simulation runs it.

| Choice | Rejected | Why |
| --- | --- | --- |
| Giving up is a note of its own | A flag on each failure that says "not final" | Only a node that waits knows how long it has waited, and its clock leaves out suspensions. The note also gives `pset log` its line. Old logs replay as they did, since only they have the occasion whose failure was final |
| One kind of giving up | One for a leaver and one for the end, as the occasions were | That was the old mistake again. A world that goes on tries again each minute anyway, and each new flush or commit renews the debt |
| A leaver stays while it holds files of the debt | Leaving once a new world has met | That world may not have fetched them yet. The flush began at the signal, so the wait is one flush at most |
| A missing rank, a hang and a later job end the tries at once | Trying all for `--flush-limit` | A world that has lost both copies would stand still for ten minutes before it reads the disk |
| A world that lacks ranks flushes at once | A standstill of 2 s in place of 30 s | Every slow restart would then flush, at a time that depends on the load |
| A rejection is a flush with no ranks | Forcing the world to resume from disk | It gets claims, retries and the leavers' wait for nothing, and needs no running world |

## A seal that follows the signal

Flushing at the signal has a price. The manual's handler seals just afterwards, and that commit would wait for the flush of the one before. A flush of 20 s fits into a `KillWait` of 30 s, and two don't.
So a launcher that has been told to leave replaces an open flush of an earlier commit. While ranks run it does so once, if that flush is younger than 3 s or a quarter of the slowest so far.
Once they are gone it always does, unless a quarter or less is left, since the kill may come at any time and that checkpoint is better than none.
At first only the young flush was replaced. A model tester pointed out that a handler which needs 5 s then fared worse than in 0.7.0. Delaying the first flush was the other way. It needs a guess at how long a seal takes.

## Size

| Measured | 0.7.0 | Now |
| --- | --- | --- |
| One flush of 2,500 nodes of 16, in `FlushState` | 4.1 to 4.6 s | 12 ms, with each note checked twice |
| A daemon's CPU, with 32 writers that wait for a slow folder | 40% | 1% |
| Its launcher's | 62% | 7% |
| Bytes a second in every log, with 96 such writers | 7,500 to 9,300 | 0 |
| A world of 256 ranks goes back to the disk, after losing a writer and its buddy | 71 s | 13 s |

The figures for 0.7.0 are the testers'. Each new one is of a single run, on three cores of a busy machine.

**Polls.** The supervisor's notice could have carried the flush's state. But the daemon does not know which worlds a launcher has copies of, and the launcher's main loop would decode it all.
So one thread has a question outstanding on the admin socket, and the daemon answers when a world's `changed_at` moves, or after 200 ms.

**Claims.** The plan was that a claim lasts while its launcher is in the job. That was a wrong guess: a launcher's slots have left the job when it makes the last flush, and nobody is evicted after the job's end.
So other launchers go by the coordinator's list of late nodes. A dead or frozen launcher is noticed by its own daemon, because the questions stop.

## What a second reading found

A model tester read the first version, and so did its author. Each of these has been mended.

- A debt that had been given up got no try at the job's end, though the folder might be well again.
- `pset reject` returned before the world had gone back, so a second one passed for a repeat.
- A flush of a world that had lost all of its holders was followed by nobody, so `pset flush` hung.
- A launcher that was started again within 4 s kept its predecessor's claims alive, also in worlds that it did not follow. This one has no test.

## Left as it is

`--flush-width` still holds for each world alone. A limit for the whole job needs one queue of claims in the log.

# Snapshots and compaction

## The problem

Every meeting was a log entry of 86 bytes, kept for ever and read three times at each start. After
2,000,000 of them, ten a second for 2.3 days, a daemon's restart took 1.1 s and its processes were
evicted. A joiner or an emptied disk had to pull all of it.

Dropping old entries is not enough, since five things read them:

| Reader | Needs |
| --- | --- |
| `pset_history` | The entries that made each version |
| `pset log`, `pset report` | Those, and the attaches, departures, elections and commands that explain them |
| A process that has slept | Every epoch, its own attach or departure, its requests' outcomes, and the meeting at which it had arrived, with that meeting's view |
| A desk that is given a request again | Any outcome of it since the request's base |
| A peer that lags | Everything, or the state that it adds up to |

## Decisions

Unless a figure is given, the options were argued and only the chosen one was built.

**The history is the log, thinned.** The first four readers need everything but old meetings. So the archive
keeps entries as they are, with their indexes, and drops meetings. All four go on reading entries, through
one call that skips the holes. The alternative was a snapshot for clients too, with tables of recent
outcomes and of uncollected meetings. Those tables have no natural bound, since a process under a hold or a debugger may
sleep for days, and a meeting's outcome includes a whole view, which the daemon would have to rebuild.

**Which meetings go.** A meeting needs every member. So when meeting m+1 on a version has held, every member has had
the outcome of m, and only a version's last meeting can be uncollected. The archive is appended to before it is known which one
is last.

| Option | Catch |
| --- | --- |
| Keep each version's last meeting in each compacted stretch | The archive grows by sets × compactions: 3% of all meetings with 1,000 busy sets |
| Keep the open ones in the snapshot, and archive each when its version ends | They come out of order, so a sleeper would have to hold every view that it passes, or name its visits to the daemon |
| **Look ahead one period** | A set that meets less than once a period keeps every meeting: about 35 bytes for 256 KiB of log |

The period that stays in the log is wanted anyway, so that a peer that is a little behind needs no snapshot.

**A snapshot is made by replay, not from the running directory.** `compact()` is a pure function from the stored
log to the next snapshot, on a thread of its own. Encoding the live directory would be a step as long as the state is large (200 shuffled sets of
40,000 are 8 million runs), could only be taken at the applied index, and would lack the contacts and attach requests, which the
directory does not keep. Replay applies each entry twice, and for a moment holds a second directory. It also reads
every snapshot back within minutes, so a bad one is found while peers still have good ones.

**The log file is the only commit point.** The snapshot is the first record of `log`, which is replaced by
rename, and it says how much of `archive` counts. So the archive needs no header, no torn-tail rule and no
recovery, and there is no state in which the files disagree. A third file for the snapshot would have had such states.

**The archive comes before the snapshot, and the vote after both.** My first design wrote a peer's snapshot at once and
fetched the archive later. That loses history with one disk lost. Say A, B and C of five hold entry k. B and C fall behind, take
A's snapshot and drop their logs, and A dies: nobody has k. Now the snapshot is used in memory at once, but reaches
the disk only with the last of the archive, and until then the daemon is voteless, just as with a full disk. So a majority holds all
history for the same reason that it holds each entry, and retirements need no rule of their own. The price is that a new node's seat, and so its
processes' attaches, wait for the archive. Its view does not.

**A snapshot has the first index of every term,** about 5 bytes an election. So `Log::position` still answers for any index,
and the code that splices, refills and notices lost commits did not change.

**Forgetting a member does not compile.** A round trip can't notice a member that is in neither encoding. `PSET_ALL_FIELDS` binds the listed
names to the whole object, which fails unless they are all of it. The simulator then compares each snapshot, and each
directory that began with one, with a directory that has seen every entry.

**Daemons compact at different times.** Periods are drawn at random, and so is a delay of up to a second, since one large entry would
end everybody's period at once. Attaches do not count towards a period, as a snapshot would not shrink them: a launch starts no compaction.

**Dead processes keep their node, launch and rank,** because `pset_describe` promises them for any set that was ever given. They lose
their contacts and requests, and their crashes are forgotten once those can bar no rank.

## What went wrong

- A daemon whose log was deleted in mid-compaction still had every entry in memory, so it had no gap. It then wrote its snapshot
  together with entries from before it. The simulator found that in 1 seed of 400.
- The compaction thread first opened the log by its name. A cleaner that had just removed `archive` would have made a sound log look
  damaged. It now reads through the open file.
- A start reads only the archive's last block, so damage elsewhere stayed unseen, on a daemon that counted as holding the history.
  The independent check found that. Each inspection now checks eight blocks.
- A peer kept one waiting pull for each daemon, so a joiner's pulls for news and for the archive displaced each other, at 200 ms a time. In a month-old job of full size a
  new node had the view after 111 to 488 ms, and 121 to 176 ms once both were kept.
- Each thread's heap kept up to 3 MiB after a compaction, so ten small daemons grew from 0.5 to 5.2 MiB. With one heap, trimmed a second later, they stay at 1.8 to 2.7.
- The batch script saved only `log`. Without its archive that shows no history at all.
- The snapshot fuzzer found that a log which could not be read at the start threw at its first write. It also made a snapshot whose union lacks a
  parent, which crashes a coordinator. That is not checked, in a snapshot or in an entry: only a holder of the key could send one.
- Meeting on 128 sets at once was no faster than 2,300 meetings a second on 100 nodes. Over half of the time was in the ranks' processes, where each call
  walks all open meetings. The month uses 32 sets.
- I meant to move the log's disk-write state into a class of its own. It needs the tail, the commit index and the membership at each step,
  so only the new state went, into `Rebase`.

## Results

[What age costs](figures-of-the-parts.md#what-age-costs) has the figures. The month has not been finished at its full size of 100 nodes, 250 losses and 5,000,000 meetings, which needs a
quiet machine for ten minutes or more. On 100 nodes, two minutes of it (12 losses and 120,000 meetings) took the median restart from 7 to 13 ms, the repair from 20 to 29 ms
and the memory from 0.4 to 1.5 MiB, on a busy machine.

One try at full size, on 32 quiet cores at 4259bfb, was ended after 570 s, before its halfway row. At a tenth of the way the median daemon had gone from 0.4 to 1.6 MiB, a repair from
16.6 to 17.8 ms and a restart from 6.3 to 11.9 ms. It kept 21 cores busy and printed no times, so it is not known how long the whole would take.

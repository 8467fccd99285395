# Which run this is, and whose files these are

The rule: no command answers for another run by default, a daemon touches only what it made, and one stale folder does not spread.
The options here were argued, not timed.

## A user's files

A daemon took any `ended`, `tethers` or `contested` in its folder for its own.

| Option | Why not, or why |
| --- | --- |
| Refuse such a folder at the first start | A file that comes later is still lost |
| Know each file by its content | An empty or torn one has none |
| A subfolder for everything | On a full disk a folder needs a block, where a daemon needs only inodes today. The watch for vanished files would need a second stamp |
| **Names that begin with `_pset.`** | Chosen: the same private namespace, with neither cost. Drafts need room anyway, and have a subfolder |

`log`, `archive` and the sockets keep their names, since scripts copy the first two. At a first start a user's file of such a name is refused. One that takes the place
of the log or the archive later can't be told from damage, and is renamed, never overwritten.

## A folder for each run, in place of the shelves

Not taken. A daemon must choose its folder before `pset init` has made the id, so the folder could only be named after the name and hosts, and
two runs under one name would still share it. Released folders have their log at the top and their shelves in `earlier/`, so the code that finds
an old log's owner and moves it with its archive would stay, and that is most of the shelving. Scripts that copy `DIR/log` would break.

## A stale folder

An empty daemon took the log of whoever answered first, so one missed folder filled all the others. The copy can't simply wait for a coordinator:
after a total restart the quorum needs the emptied nodes' answers. But that quorum also needs a majority of readable logs. So an empty daemon now
copies only once a candidate reports that a majority has answered with the run's log, or on a coordinator's, a founder's or an operator's word.
An emptied node in a total restart waits for one failed election more. The timer by which an outrun daemon held back its log is gone.

## An end that is there before the command

`psetd & pset wait` under the last run's name, hosts and folder finds that run's end. So does `./model; pset wait`, which must get it.

| Evidence | Outcome |
| --- | --- |
| Refuse every such end without `--id` | Breaks the second script |
| The caller's parent or session began after the end | Wrong under `ssh` and `timeout`, and blind in a loop |
| **This command has given that status here before** | Chosen. A second look needs `--id`, or `--patience 0` |
| **Most hosts have an empty daemon, or one has another run at work** | Chosen. It covers a status that nobody collected |

One case is left: nobody collected the status, and 5 s after the command's start the next run has begun on no majority of the hosts. If it has begun on none, every disk and
process is as for a late look at the last run, so no rule can answer the two differently. If on a minority, those daemons are like rebooted nodes of the last run.
A `pset wait` that follows a successful `pset init` is never in that case.

A second model checked that argument, and it holds: the expected failure's steps are exactly those of a late look, which must get the status. It tried these, by reasoning:

| Evidence | Why not |
| --- | --- |
| The end's age, or that its daemon has gone | A script may copy results for an hour before it waits |
| Count `pset end` and `pset_end` as collecting the status | `srun ./model; pset wait` would be refused |
| A starting `psetd` in `/proc` | One behind a slow `ssh` or `srun` is on no process list yet, and one that runs marks the folder |
| Wait for longer than 5 s | It moves the limit, and every late look pays |

## A process that starts before its daemon

`pset_attach` took the last run's note of the end at once, so a rank could exit with 0 and no work done. It now goes by the same rule. A new daemon gets 5 s, or a third of
the call's timeout. Then the attach gets `PSET_ENDED`, or `PSET_UNREACHABLE` if `pset wait` has given that status there. An observer gets the end at once.
What is left is a process that is earlier than that beside an uncollected status, or that meets the last run's daemon in its last seconds. Each is just like a late spare of that run.

## Since then

The marks and the survey above are gone: [an end that is older than its caller needs the run's id](bugs/last-runs-end-taken.md).

# A run inherits its worlds

## The problem

`--after` deleted the finished worlds from the layout, and forgot all else. Model testers showed ten bugs from that, and from taking a missing record for a first run. In the worst, a job ended with 0 while a member had not finished.

## What the log has

Only the last option was built. The others were given up on paper.

| Option | Why not |
| --- | --- |
| Keep shortening the layout, and look at the finished worlds too wherever it is read | Two places had forgotten that already, and the sets of finished worlds would still be missing from the checks of flags. |
| Make all sets, and let the planner end the finished worlds at once | It would share its code with a world's end. But the ranks of a finished world would have to come first, and launchers could start it meanwhile. |
| Log the whole layout with what it inherits, and derive the rest | Taken. Launchers see what they saw in the first run. The price is that `remaining_layout` is part of the log's format. |

## Unfinished worlds from `pset start`

A short world's vacancies are named after the processes that held them, and an inherited world has had none. So it is declared on the lowest ranks that no set has, like a world of the layout.
If the launchers have too few, it becomes short after `startup_limit`. A queue of pending starts would avoid that wait, but would be a second kind of short world, for every command to know of.

In 0.7.0 a driver could start such a world again without asking. That still succeeds if the terms are the same. Other terms are refused, since the world would go on from a checkpoint of the old ones.

A started service that had ended with 0 counts as finished. Running it again, as for the layout's services, would let the service of every past cycle take slots for good.

## Logs that can't be read

0.7.0 ran the worlds again, since "that costs only time". It also costs their results. The last log must now be readable, and it makes up for all earlier ones.
A log without an end is normal after a power cut, so that gives only a warning.
A sound copy can also look cut short, if its last record is long. The first draft refused those, and so refused the saved log of a run that had never begun. Only damage is refused now.

## Labels in the folder

The array index and the parameter are files of their own, and not keys of the index. A file is linked only if it is missing, so of two members that start at once exactly one wins.
Removing the file is then also the way out for a parameter that was changed on purpose. A digest of the arguments would miss a seed that a wrapper takes from the array's index, and would refuse a chain whose end date changes.

## Which folder is the job's

| Option | Why not |
| --- | --- |
| Compare only the worlds' own choices | The first world to choose has nothing to compare with, and it may be on the wrong node. |
| Each launcher leaves a file in the folder, and worlds count them | That is thousands of files for each job, which somebody must remove. |
| One lasting mark in the folder, which each launcher reports to the log | Taken. It rides on the launcher's report of its stake. |

A tie goes to the older mark. Launchers without `--flush`, or with a folder that hangs, never vote. So a world waits at most 30 s for a verdict, and then trusts its own folder as before.
A private copy of the whole folder has the same mark, and is not told apart.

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

# One rule for an end by exits

`pset run`, `pset end --by-exits` and `pset wait --stall` each had a condition of their own, and six bugs lay between them.
They now share `Places` (`src/cli/run/places.hpp`):

- Status 0 needs a clean end from the last holder of every rank that can't shrink, and from some holder at all.
- An exit belongs to the process ids that its task attached as.
- Whether a spare held its rank is yes, no or unknown. If it is unknown, its predecessor counts too.
- Nothing ends by exits while a member works. A spare that has been at no meeting, in the place of a finished rank, does not work.
- The end carries the epoch at which it was judged, and the coordinator refuses it at any other.

The coordinator does not compute the verdict itself. For that, every snapshot would have to hold all exits and successions.
A spare gets work only through an epoch, so the epoch is condition enough.

Ancestry alone does not tie a process to a task: a rank may start a detached spare of another launch, for which the task would then wait for ever.
So a process outside the task's session must also have the task's label.

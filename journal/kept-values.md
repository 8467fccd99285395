# Values that outlive the members, and members that never come

When every member of a set was replaced, the next meeting had no value, and every example took that for
step 0. The log held the last agreed value all along.

The coordinator now writes that value into the meeting's outcome. Working it out when the entry is applied
would have changed what stored logs mean, and processes that attach later would need it in their snapshot.
A deleted name forgets its value, since a name that is used again may be for other work.

A program can also commit a value while a version is current. At first that shared one place with the
meetings' values. It failed for a launcher, whose slots give a value of their own at every meeting and so
overwrote the checkpoint. Each outcome now carries the last committed value beside the least. The last
commit wins, and not the greatest, since some programs alternate between two files.

## The meeting limit

The plain rule, to evict whoever is missing at the deadline, was dropped on three arguments.

- One member that comes by mistake to a second meeting would evict all the others, who see no change. So
  if half or more are missing from such a meeting, a new version calls them first. Evicting only
  minorities would not do: one hung rank can hang most of its neighbours.
- A member that waits at one meeting for a hung peer would be evicted for missing another.
- A set with a vacancy can't meet anyway, and each eviction would add one.

A missed meeting counts as a crash, or a rank that always hangs would use up every spare.

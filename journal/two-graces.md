# Two graces, and waits that end when nothing moves

## The problem

About ten waits of a launcher lasted one `--grace`. The Slurm script set that to 24 hours, since Slurm may allow minutes after a preemption's SIGTERM, and kills the ranks itself.
So a service that caught SIGTERM, or a rank that sealed and then failed, held all nodes for a day.

## The options

| Option | What it costs |
| --- | --- |
| A grace a little below `KillWait` | It kills ranks that a preemption's `GraceTime` would let finish |
| Cap all of pset's own requests at 30 s | It overrules a user who gives `--grace 5m` because the program needs that after `pset end` |
| A second flag for the signalled launcher | A user's own `--grace`, which follows the script's, would no longer replace the 24 hours |
| End a wind-down at the first commit | The program may write more after it |
| **A second time in the same flag** | One more thing to explain. With one time, nothing changes |

The second time holds for a launcher that was itself signalled. That needs no knowledge of whether all were. If some were not, their short grace ends first, they log that, and the leaver follows.
A new version of the set would not do as that sign, since a lost node makes one too, and the ranks of a preempted job should then keep their time.

## The wait for a failed rank's seal

With 30 s in place of a day, a large checkpoint would have been cut. The node that holds back the exit can't see whether other nodes still write. So it only logs that the seal is awaited, and has no limit of its own.
A node whose ranks have all sealed judges nothing, since copies have their own limits. Any other node measures its ranks' `next` folders, and gives the seal up when those have not grown for one grace.
I first thought of counting all that the ranks write. A rank that prints a line now and then while it waits would then hold the job for good.

For ranks that wait in MPI after the job's end, there is no such folder, so there all writes count. The job has failed by then, and nothing but results is at stake.

# A program that sealed and exited never had that checkpoint committed

Only a later seal waited for a commit. The job ended with 0, the log had no commit, and nothing said so.

There are three ways to end, and each closed the log or stopped the copies in its own way.

| The end | What now waits |
| --- | --- |
| Every rank exits with 0 | The launchers meet as before, and each puts off the job's end while all of its ranks have an unsettled seal. The first with nothing to settle ends the job, so a seal that one rank left out costs no wait. |
| A rank exits with another status | Its exit is reported once its seal is settled. A crash is reported at once, since the other ranks may need the dead one to reach their seal. |
| `pset_end` or `pset end` | Each launcher stays until its seal is settled, or a neighbour in the tree leaves. If the log is closed, the root's word is the commit, since no world follows. |

Putting off a node's arrival at the last meeting would have been shorter. But a node lost in that time would run the job again, and an uneven last seal would cost a whole grace.

At first 2 runs of 152 failed: `pset run` signals its launchers at the job's end, and one that had the signal first took itself for a leaver. It now asks its daemon.

The tests are in `tests/system/launch/test_launch_keep_ending.py`.

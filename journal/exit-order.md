# A launcher's exit as one pure machine

## The problem

Once a world's ranks were gone, the exit went on in three places, each with its own state and its own limits: `WorldRunner::must_stay`, `Launcher::see_runners_out` and `NodeKeeper::serve_exit`.
The order between them was written nowhere. It followed from which of them asked the others' state, and no test could run it without daemons.

## What was chosen

`ExitOrder` has the steps of each world and of the node, all limits, and all reasons to cut a wait short. It takes facts and gives steps. `NodeExit` gathers the facts and carries the steps out.
Its test draws 3,000 nodes, with how long each wait would last and when the job ends, loses its majority or gets SIGINT. It checks the order, that no wait ends early without an excuse or late at all, and that no flush is given up in silence.

| Option | Why not |
| --- | --- |
| Let the machine ask its questions through an interface | It would keep the old timing exactly, but it would no longer be a function of its input |
| Gather all facts in every turn | Three of the questions begin the work that they ask about, such as the handover. So each fact is gathered only in the step that needs it, and each party takes one step in a turn. That costs about six more turns of the loop, none of which sleeps |
| Take in the part of `Machine` from the request to exit until the ranks are gone | That part is tied to the ranks' leases and stops, and was pure already. Only its clock has moved out, into `Grace` |

`JointExit` stays as it is, since it only passes two fences. It gives one fact, which is whether other nodes' ranks may still be saving.

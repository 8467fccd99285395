# The planner ends worlds

## The problem

Only a launcher could find that a world was over, and three places in it guessed an end from a missing set. Model testers showed five bugs from that. One killed 24 to 34 of 80 detached steps, and one ran a finished world again in 5 of 5 runs.

## How launchers learn of an end

Only the last option was built. The others were given up on paper.

| Option | Why not |
| --- | --- |
| A mark on the set's name in the view | Every process keeps a view, and gets abridged changes. The snapshot and the library would change for something that only launchers need. |
| Take the set out of its unions, and always delete it | A union's parents are fixed for its life, and the layout's unions may have yet to be made. |
| Make an empty set mean an end | Taken. It holds because the planner ends a world in the entry that empties its set, and a publish may not empty one. |

The first draft gave an emptied world 74. That would have been worse than 0.7.0 under Slurm, where the stalled job got 75 after ten minutes and the member ran again.
It would also have given 74 to a shrinking ensemble whose launchers leave at a time limit. So it is 75.

## A world that has lost finished nodes

A launcher used to stay away from the next meeting if it knew of such a loss. One that did not know yet came, and began another attempt.
Now every launcher comes, and the planner holds that meeting back while the attempt is current. It ends the world when every node has said that it has finished, and lets the meeting hold when one has failed.
The meeting's own value can't decide that: its encoding is the launchers', and without a spare the meeting is never complete.

The last meeting stays as the quick path, so most worlds log no such word. A node that is lost before the log has its word still restarts the world. Nobody can tell then whether its ranks had finished.

## Root ports

| Option | Why not |
| --- | --- |
| Rank 0's launcher passes a free port in a fence | The port is in the ranks' variables, so every start would wait for one more fence. |
| Derive the port from rank 0's slot | 1,024 slots leave 12 ports for each, so a world would often get the port of the one just before it. |
| The planner draws it for the meeting's entry | Taken. It costs no message, and looks only at the worlds of one node. |

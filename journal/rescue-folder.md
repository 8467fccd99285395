# The rescue folder

## The problem

Every step of a flush is an entry of the log. A job that had lost its majority at the time limit therefore lost up to an hour of commits, with every file in memory and a folder that worked.

## The design

A launcher that is out of touch writes its files of the last commit into a folder whose name every node can work out alone. It adds a receipt for each tar file.
The next survey adopts the folder by putting it first in the list that it gives to the resume. So the usual resume checks every byte, falls back at damage, and writes the index. There is no second way to write an index.

| Question | Answer | Rejected |
| --- | --- | --- |
| Which checkpoint? | The last that the node knows as committed, and then any later one that it has. The cut may fall between a commit and the news of it | Only the known one: two halves would each write half of a different checkpoint. A later one that was never committed is still one state of all ranks |
| When is it too old? | Each receipt names the last serial that its writer saw. An index with a higher name means that some majority went on, perhaps to reject it | Comparing checkpoints' numbers, which fall after a rejection or a pack |
| Who writes the ranks of a lost node? | Its buddy, 2 s after its own share, with one file for each rank | One file for all second copies: a manifest has each rank once, so one overlap would spoil the whole file |
| When? | After 3 s out of touch for a launcher that must leave, and after 30 s for any other | Only at the signal: a large flush is longer than `KillWait` |
| What if the majority returns? | A flush removes the folder once that commit is on disk, or after the folder has failed a flush | Leaving it to the pruning: under the manual's quota no flush would ever fit again. Removing it at once: the flush may fail for lack of a copy that the rescue has |
| How can a late removal not spoil an adoption? | Both first make `manifest.json`, which only one can. A job that adopts takes a new run, and pruning spares its own run's rescue folders | A name above all indexes, which nothing would prune for the whole run |

At first every writer of a flush removed any rescue folder. Seed 236 of the simulation showed a slow writer, of the flush that the outage had cut short, removing a whole rescue.
So each tar file's name has the last serial that its writer saw, and a flush removes only what was written before it began.

## What it does not do

- `--flush-width` does not hold, since there is no queue without the log.
- The leftovers of a flush that the outage has cut short stay, so a folder at its quota may have no room.
- A rejection that was logged in the instant of the cut, and that no writer saw, is not on disk. The rescued checkpoint may then be a rejected one, as the listed ones may.
- `pset kept --in` and `pset unpack` show the checkpoint only once a job, a `pack` or a `reject --in` has adopted it.

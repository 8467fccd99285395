# The commands and the report for many worlds

## A requeue must not run finished members again

The review proposed that `pset init --after OLD_LOG` leave the finished worlds out of the layout.

| Option | Verdict |
| --- | --- |
| Only drop them from the layout | The new run would not know their names. `pset wait --world` and `--like` would fail for them, and a script that cycles would start its finished forecasts again, since those were never in the layout |
| Begin the whole layout, and end each finished world with a request | Not atomic. Launchers that are up before `pset init` could start a finished member, which then overwrites its results |
| Drop their sets, and list them in `Layout::finished` | Chosen. The first entry makes ended records of them. It costs one field in the log |

The Slurm script passes every earlier run's log, and not only the last, because a run may die before it has saved one.
A log that can't be read gives a warning and no refusal: its worlds run again, which costs time, while a refusal would stop every later requeue.
Failed worlds run again, since the cause may have gone with the nodes. A requeue that has nothing left to do ends with 0 at once.

## A requeue at a time limit

A job of one world ends with 75 if a rank exits so while all launchers have been signalled. Under real Slurm an ensemble ended with 1 instead, and was not requeued.
A member may have just one launcher, so that rule would let one node's SIGTERM end the whole job, and it had been turned off.

| Option | Verdict |
| --- | --- |
| End only that world with 75 | A preempted node would stop its members until a requeue, though spares were there. A short world would never end, and an earlier member's failure would hide the 75 |
| The last launcher to leave asks for the end | It may have had no such rank. Signalled daemons also go as soon as no member is left, so the request could find no quorum |
| Log the end, to take effect when no process is left | Chosen: `End::when_deserted`. The planner adds it to the entry of the last departure |

The deferred end is never withdrawn. If the job goes on with spares and finishes, it has its own status. If all launchers go later for another reason, it gets 75, and a requeue is then the right answer too.

## A world that the job's end cuts off

Such a world has no end of its own. Giving it the job's status would let `pset wait --world` exit with 0 after a plain `pset end`, and a script would then read a forecast that was never written.
So it gets 143 in place of 0. A service gets the job's status, since being stopped is how it ends.

`pset start` refuses a name that has been used, even with the same terms. Accepting a repeat would have made scripts simpler,
but a user who meant a second run would then get the first one's status from `pset wait`.

## The report

The report had one outage at a time, which any progress ended, and it took a fault's lost work from the whole job.
With 50 members, some other member commits within a moment of every fault, and a fault of one member would have been charged fifty times over.

The faults, outages and recoveries are now a class, `FaultLedger`, of which the job has one and each declared world another.
A world's story has the same type as the job's, so `pset report --world` needs no page of its own. The job's shares are the worlds', weighted by ranks and lifetimes.

Pictures in Chromium showed these faults of the page:

| Log | What was unreadable | Change |
| --- | --- | --- |
| A month, with 50,000 faults on 200 nodes | Every mark had a fault, so the lanes were solid. The axis counted to 672h. 197 of 200 nodes had one colour. A table of 500 rows buried all below it | Bars show sums, the axis counts days, a line names the hosts with the most faults, and long tables scroll |
| 50 worlds | The old page would have drawn the first eight sets and left out the rest | One lane for each of up to 64 worlds, chosen by their trouble |

## A planned drain

A node's worlds commit at different times, so no one moment suits them all. The command watches each of them, and sends a drain for one world at its commit.
A timeout can therefore leave the drain half done, and the message says which worlds have stayed.

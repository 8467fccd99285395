# The log hears of a warning or a 75 when it happens

## The problem

Model testers showed eleven ways in which a time limit cost a checkpoint or the requeue. All had one cause: a warning and a rank's 75 lived only in launchers' memory until every rank was gone.
A restart forgot the first. The second came too late if one rank or the flush was slow, and then came from every launcher, which the coordinator took for an order to stop flushing.

## What was chosen

A launcher logs each *sign* of its attempt's end as a note, and the coordinator drops those that are no news. It ends the job with 75 when nobody is left to work and the last attempt has asked for that.
The Slurm script asks the same state at the time limit, and does not wait for the end.

## The options

| Question | Options | Why |
| --- | --- | --- |
| Whose is a 75? | The job's, as in 0.7.0, or the attempt's | The job's ended it at a power cut days later. The attempt's can be lost if the signal spreads so slowly that the world restarts in its midst, since the new ranks have no handler yet. So it is the attempt's, and a launcher that is signalled in the first 30 s of the next attempt renews it |
| When does it end the job? | When no process is left, or no member | A dead spare that is not yet evicted would keep a job of one world from its 75, which 0.7.0 gave. So there spares don't count. Among many worlds they do, since they may still be pooled |
| Where does a warning stand? | In each launcher, with the log's time of the last commit, or in the log | Launchers would disagree about a commit that falls between their signals, and a program of which half the ranks are warned can hang. `pset signal` also needs the log, since its ranks move to spares |
| For how long? | Until the first commit, the second, or the allocation's end | See below |
| What does a failure do to a provisional 0? | Nothing, or replace it | A rank's `pset end --status 3` must not be lost because another rank's 0 came first. So it is logged as a loss, and the status still waits for the flush. If only the flush is left, it does nothing, so `pset down` no longer fails a finished job |
| Who requeues? | The script on the first node, or the three nodes that keep the log | The first node may be lost. A second `scontrol requeue` only fails |

## What failed

The first rule was that a commit answers a warning. It failed its own case at once. The model answered the warning, committed and exited with 75, and its node was lost in the second for which a launcher waits for a signal of its own.
The restart had no warning, and ran on. A commit can also have been under way before the warning. So a warning stands until the second commit. To keep it until the allocation's end would be simpler, but a program that means "write a checkpoint" by SIGUSR1 would then get it at every restart.

A model tester then showed that a program which answers by an exit that restarts it would be warned until `--max-crashes` ended the job. The launchers know how the attempt ended, and now pass nothing on after an exit or an abort with the same members. For a handler that dies in another way, the log passes a warning on once, and again only after a loss of members.

I also meant to log every warning that a launcher gets. One that comes between two attempts to a single launcher would then have reached all ranks, where it had reached only that node's. It is now logged when the next ranks start.

## What is left

A rank that is killed before the first meeting of a job with the MPI library has no attempt, so its 75 is not logged.

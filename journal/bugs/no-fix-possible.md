# Limits for which no fix seems possible

Each argument was checked by a model that did not make the argument, by reading it against the code at 62cc4ba. Those that hold are in the README's limits.

| Limit | Verdict | Why |
| --- | --- | --- |
| After a total power cut, the job waits for a node that does not boot | Holds | An old disk looks like a sound one. Of three, a commit may be on the silent node and on a disk that has lost it, so `is_quorum` hears every seat that is not absent. An even roster keeps two sound copies within the bound and could spare one node, but no more |
| Half of the disks lost, or `pset recover` beyond its bound, loses commits | Holds | No copy need be left among those who answer. What follows is guarded: such a candidate takes its term from the clock, and whoever saw a lost commit is told |
| A damaged last record passes for a torn write | Holds | A torn append can leave any bytes. A second sync for each record would show rot, but not a device that forgets both writes. It is one old disk, and every restarted disk is taken for one |
| Half of the roster dies and nobody joins | Holds | The rest can't tell that from a cut, behind which the others may be running. If nodes die one by one, the job could retire them in time. It does not by choice, since commits would then rest on ever fewer disks; `pset retire` does it |
| The same, when the node that tips it is a joiner | Does not hold | [The ways that were ruled out](joiner-stops-the-job.md) leave one: a seat that has no vote while it would add no slack. So it is a known issue |
| A member hangs with a live heartbeat, or a program deadlocks itself | Holds | A long step looks the same, and another thread may yet come to the other meeting. Only the user knows a bound, and gives it as `meeting_limit` |
| A caller gets no core, a flood fills the network, or a key is stolen | Holds | A thread that does not run can't return, and the key is all that tells a daemon from a stranger. It does not cover a coordinator that the job's own callers starve, which is a known issue |
| A daemon wakes when all whom it knew are gone | Does not hold | It has nobody to ask, but the job could call it, and [now does](sleeper-knows-nobody.md) |

Another model checked the later arguments as their files give them, at c3dcc6e.

| Fault | Verdict | Why |
| --- | --- | --- |
| [A crash of all daemons during `pset init`](crash-during-init.md) | Holds only for today's records | Those disks equal a running job's after two were emptied. A synced yes to the census now tells them apart |
| [`pset wait` gives an earlier run's status](limits-of-a-daemons-folder.md) | Holds | Only in [a narrower case](../which-run.md): nobody has collected that status, and the next run has begun nowhere |
| [A firewall comes up while the daemons behind it are down](witnesses-spent-by-a-restart.md) | Holds, while ranks get grace without a majority | Their connections have closed and their ports refuse, as at a real end |
| [A tool with MPI in an emptied environment](tool-passes-for-a-world-of-size-1.md) | Holds | Only what the wrapper does later tells it from the model, and by then the model would have written its files |
| [A rank freezes before `MPI_Init`](mpi-death-at-start-hangs.md) | Holds for a default | A slow start looks the same. A limit that the user gives could end it, so it is a known issue |
| [A wrapper is killed after its program](mpi-failed-exit-counts-twice.md) | Holds within the library | The count is `mpirun`'s, and the one setting that stops it also hides deaths |
| [`MPI_Finalize` when the daemons are signalled too](finalize-hangs-in-the-grace.md) | Does not hold | A launcher alone can't know who has arrived, but a signalled daemon could go on relaying fences during the grace |
| [Failures either side of the clock's wrap](failures-ordered-across-a-wrap.md) | Holds only for one 63-bit value | A wider value or a second agreement would order them |
| [A process that was taken out keeps the job open](removed-process-keeps-the-job-open.md) | Does not hold | Nothing outside tells its wait from work, but the library knows that it waits, and could say so |
| [A library's handler takes a warning](mpich-swallows-a-warning.md) | Does not hold in general | `/proc` does not show whose handler it is, but a preloaded `sigaction` would. That was not tried |

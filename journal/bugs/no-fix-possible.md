# Limits for which no fix seems possible

Each argument was checked by a model that did not make the argument, by reading it against the code at 62cc4ba. Those that hold are in the README's limits.

| Limit | Verdict | Why |
| --- | --- | --- |
| After a total power cut, the job waits for a node that does not boot | Holds | An old disk looks like a sound one. Of three, a commit may be on the silent node and on a disk that has lost it, so `is_quorum` hears every seat that is not absent. An even roster keeps two sound copies within the bound and could spare one node, but no more |
| Half of the disks lost, or `pset recover` beyond its bound, loses commits | Holds | No copy need be left among those who answer. What follows is guarded: such a candidate takes its term from the clock, and whoever saw a lost commit is told |
| A damaged last record passes for a torn write | Holds | A torn append can leave any bytes. A second sync for each record would show rot, but not a device that forgets both writes. It is one old disk, and every restarted disk is taken for one |
| Half of the roster dies and nobody joins | Holds | The rest can't tell that from a cut, behind which the others may be running. If nodes die one by one, the job could retire them in time. It does not by choice, since commits would then rest on ever fewer disks; `pset retire` does it |
| The same, when the node that tips it is a joiner | Does not hold | There is [an untried way round it](joiner-stops-the-job.md), so it is a known issue |
| A member hangs with a live heartbeat, or a program deadlocks itself | Holds | A long step looks the same, and another thread may yet come to the other meeting. Only the user knows a bound, and gives it as `meeting_limit` |
| A caller gets no core, a flood fills the network, or a key is stolen | Holds | A thread that does not run can't return, and the key is all that tells a daemon from a stranger. It does not cover a coordinator that the job's own callers starve, which is a known issue |
| A daemon wakes when all whom it knew are gone | Does not hold | It has nobody to ask, but the job could call it. It is [a known issue](open-faults-of-the-daemons.md) |

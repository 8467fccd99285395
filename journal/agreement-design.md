# Why agreement is Raft's rule on ERA's tree

## The problem

Every survivor of a 40,000-process job must agree on each version of each set. A version is committed
only when a majority of all 2,550 daemons has synced it, a minority must refuse, and no promise may
rest on a clock or on the failure detector. Daemons die in the middle of rounds, and come back with
intact, old or empty disks.

## What we read

| Source | What it does | What we took |
| --- | --- | --- |
| Open MPI, `coll_ftagree_earlyreturning.c` (ERA): the tree, decision and failure paths | Contributions go up a tree and the decision comes down. An orphan resends to its nearest live ancestor. The root decides once every child that it believes alive has answered, and a root believed dead is replaced by one of its children. | The tree, mending without a new round, and returning as soon as the decision arrives. Not the decision rule: it has no quorum, so after a cut each side would find a root and decide. |
| The Raft dissertation, on joint consensus | A change of many servers needs majorities of the old and the new configuration, and two entries. The old servers may be shut down only after the second is committed. | Joint majorities, since a rack joins or is readmitted at once and single-server changes would take a round each. |
| The same, on read-only queries | The leader commits an entry of its term, notes its commit index, and hears a majority in a new round of heartbeats. One round serves any number of reads. Leases save that round by trusting clocks. | The read index, merged at every relay. No lease. |
| The same, on pre-vote | A candidate raises its term only if a majority would vote for it. | A healed minority does not depose a working coordinator. |
| Rapid, `MultiNodeCutDetector.java` | Each node has several observers. No change is proposed while any node has more than a few accusers and less than enough, so a burst of failures makes one change. | Several observers, and holding deaths while other nodes are late. |
| Open MPI's pages for `MPI_Session_get_num_psets` and `MPI_Group_from_session_pset` | Process sets may be added while a job runs, but a name is never changed or deleted. Making a group from a set is a local call. | A change makes a new name, `ocean@8`. Since the group is made locally, agreement has to come before it: hence the meeting. |
| A draft of the PMIx standard's chapter on sets and groups | A set is a label without ranks. Groups have ranks, and an application that lets members leave must itself keep the membership consistent. | Sets are ordered, and the runtime supplies that consistency. |

## The options

Measured before the design, on one 32-core machine over loopback, with 2,500 processes:

| | Time | Verdict |
| --- | --- | --- |
| Every daemon talks to the coordinator | 129 ms a commit | Over the whole recovery budget |
| A tree of fan-out 16 | 10 ms a commit | Chosen |
| A committee of five (etcd) | 10 ms a publish, 120 to 135 ms with a meeting | Five daemons are not a majority of the daemons |

ERA alone is unsafe in a partition, and Raft alone is the flat case. The two separate cleanly: the
tree only carries waves and ORs bitmaps, so no fault in it can make a quorum out of a minority.

## Departures from the first design

**A term belongs to one seat.** The first design stored a vote with each term, as Raft does. Among
2,500 daemons two candidates in one term split the vote, and each retry costs a timeout. With
`term mod 65536` naming the seat, two candidates have different terms and the higher wins. There is
then no vote to store. A seat that has lost its disk can stand twice for one term, so a daemon
repeats a yes only for the same candidate incarnation, and after a restart gives none in its stored
term.

**One round at a time.** A round carries everything that waited during the last, so batches grow with
the load and a pipeline would save at most one round's wait. In return the planner always works on
applied state, and a roster change never overlaps another.

**A new seat's first incarnation is in good standing at once.** The first design made every
incarnation wait until its admission was committed. Going from one seat to two needs both, so that
entry would have waited for itself. The wait exists to stop a daemon that may have forgotten a
promise, and a new seat has made none.

**A Vote lists the incarnations.** The first design said that an earlier incarnation counts for nothing
once its successor is admitted. But a paused daemon can outlive that admission, wake in what it takes
for good standing, and elect a candidate that lacks an entry which its successor helped to commit.
So a voter claims standing only if the candidate's log lists it. `spec/check --case no-vote-list`
prints such a run.

[restart-rule.md](restart-rule.md) has what checking the rule turned up.

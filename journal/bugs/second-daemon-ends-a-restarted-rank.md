# A daemon that was started twice ended a restarted rank

- **Found by** a model tester, after [a fix](second-job-works-in-the-first.md).
- **Showed as** `PSET_BAD_ARGUMENT` in a healthy member of a job of `pset up`.
- **Cause.** Every refused daemon was taken for what may be a second job's.
- **Fix.** A local cluster has addresses of its own, so no second job has its identity. A daemon with that identity now leaves no mark there.
- **Still open** for daemons that are started by hand, if the rank lacks `PSET_JOB_ID`. That run is the twin of the earlier bug, which was worse: a stranger went on working in the job, and nothing said so.
- **Why no fix is possible.** In both runs rank 0 dies, a new process attaches as rank 0, and a second `psetd` with the first's flags is refused. In one, a wrapper has restarted the rank, and then the daemon by mistake.
  In the other, a second job has started both from the same shell. Flags, variables, parents and times can all be equal. The process must stay in the first run, and leave in the second.
  Whether the rank's last holder lives does not tell them apart: a stranger does its harm just where that one is dead, by filling the vacancy.
- **Cost.** None.
- **Test.** `test_a_local_clusters_daemon_that_is_started_twice_ends_no_restarted_rank`; `test_a_daemon_that_is_started_twice_by_hand_ends_no_restarted_rank` is expected to fail.

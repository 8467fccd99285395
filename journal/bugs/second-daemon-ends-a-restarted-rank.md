# A daemon that was started twice ended a restarted rank

- **Found by** a model tester, after [a fix](second-job-works-in-the-first.md).
- **Showed as** `PSET_BAD_ARGUMENT` in a healthy member of a job of `pset up`.
- **Cause.** Every refused daemon was taken for what may be a second job's.
- **Fix.** A local cluster has addresses of its own, so no second job has its identity. A daemon with that identity now leaves no mark there.
- **Still open** for daemons that are started by hand, if the rank lacks `PSET_JOB_ID`. That run is the twin of the earlier bug, which was worse: a stranger went on working in the job, and nothing said so.
- **Cost.** None.
- **Test.** `test_a_local_clusters_daemon_that_is_started_twice_ends_no_restarted_rank`; `test_a_daemon_that_is_started_twice_by_hand_ends_no_restarted_rank` is expected to fail.

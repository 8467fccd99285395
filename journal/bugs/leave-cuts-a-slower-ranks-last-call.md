# A leave cut a slower rank's last call, and the job never ended

- **Found by** a model tester, in a run without faults on shared cores.
- **Showed.** Four ranks of the MPI library ended with `MPI_Barrier` and `pset_leave`. Three left, and a meeting still waited for them after 40 s.
- **Cause.** A leave revokes the communicators. A rank that has not finished its last call gets an error, and rebuilds. `DeadEnds` ended such a job only after a loss.
- **Fix.** `pset_meet` before the leaves is now a rule, as it is before `pset_end`. A job that breaks it and loses the race ends with 74 and that advice, once no leaver has run for `--stall`.
  The wait leaves time for a publish that fills the ranks. An earlier attempt did not wait for the leavers' exits, and killed those that were still at their results.
- **Not taken, by reasoning.** If `pset_leave` waited for the peers, a rank that leaves a working set would wait for ranks that wait for it in MPI. If a leave did not revoke, such ranks would wait
  where no meeting shows it, and the leaver's exit would still fail a collective that is under way.
- **Cost.** The slower rank's call still fails in a program without the meeting.
- **Test.** `test_a_job_ends_though_a_leave_has_cut_a_slower_ranks_last_call`. Its earlier form let ranks leave while others were still in their first rebuild, and so failed in two ways.
  Now they meet first, and the last rank waits for the revocation before its call.

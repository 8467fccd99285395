# A leave cuts a slower rank's last call, and the job never ends (open)

- **Found by** a model tester, in a run without faults on shared cores.
- **Showed.** Four ranks of the MPI library ended with `MPI_Barrier` and `pset_leave`. Three left, and a meeting still waited for them after 40 s.
- **Cause.** A leave revokes the communicators. A rank that has not finished its last call gets an error, and rebuilds. `DeadEnds` ends such a job only after a loss.
- **Not fixed.** To end the job at once would also end one whose operator is about to fill the ranks by a publish. To end it after `--stall` was tried by hand, with `pset end --status 74`: the leavers that were still at their results were killed, so that would turn a hang into a loss. Not to revoke at a leave was not tried: a rank that does need the leaver would then wait in MPI, where no meeting shows it.
- **Ways out.** `pset wait --stall` exits with 75 for such a job. Ranks that pass `pset_meet` before they leave have no call to cut.
- **Test.** `test_a_job_ends_though_a_leave_has_cut_a_slower_ranks_last_call`.

# Members that exited with 0 before `pset_end` gave the job 74

- **Found by** a model tester.
- **Showed as** 74 for a job without a fault, whose other ranks detached and exited first.
- **Cause.** Every departure but a leave counted as a loss, and the end was judged before the exits were known.
- **Fix.** Supervisors report the processes of tasks that exited with 0. The loss is judged at the conclusion, without those. No exit excuses a member that was put out.
- **Cost.** A list of ids in entries that supervisors log anyway.
- **Tests.** `test_a_rank_that_exits_with_0_before_the_end_is_not_lost`.

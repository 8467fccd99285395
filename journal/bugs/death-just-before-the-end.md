# A rank that died just before `pset_end` was forgotten, and the job got 0

- **Found by** a model tester: SIGTERM from outside killed one rank, and 0.4 s later another called `pset_end(0)`. Every launcher exited with 0, and that rank's results were never written, in 3 of 3 runs.
- **Cause.** A launcher counted a failure before the end towards a restart, and one after it towards the status. An end that came between the failure and the restart dropped it.
  [The wait for the launcher's own SIGTERM](sigterm-reaches-a-rank-first.md) widened that gap from a moment to a node timeout.
- **Fix.** When the program ends the job with 0, a failure that the launcher has noted in that world counts like one after the end, whatever its kind.
- **The same mistake elsewhere,** found by a model while testing that fix: the launcher itself is signalled, its rank dies of that, and the end comes while it [keeps its place](first-leaver-ends-the-world.md).
  The job got 0 in 4 of 4 runs. Such a launcher now reports a loss, if a rank of its failed or was killed in the world that the program ends.
  A rank that answers the signal by exiting with 0 counts as finished: it looks just like one that has called `pset_end` and exited before its launcher heard of the end.
  `test_a_rank_that_answers_sigterm_with_0_just_before_pset_end_has_not_finished` is expected to fail. Asking the daemon at that exit whether the job has ended might tell them apart, and was not tried.
- **Cost.** None.
- **Test.** `test_a_rank_that_sigterm_kills_just_before_pset_end_fails_the_job`, seen to fail without the fixes, `test_ranks_that_finish_in_their_grace_give_the_job_0`, and `MachineTest.ACrashFailsTheJobIfItsEndComesBeforeTheRestart`.

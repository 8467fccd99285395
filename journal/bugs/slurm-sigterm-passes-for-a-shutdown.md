# A time limit, or `scancel --full --signal=TERM`, requeued a Slurm job

- **Found by** a model tester; the time limit by a review. Both came with [the requeue after a shutdown](slurm-first-node-shut-down.md).
- **Showed as** a stopped job that ran again.
- **Cause.** The script took `srun`'s "forcing job termination" for a shutdown, but `srun` says that at any SIGTERM.
- **Fix.** A process in a session of its own waits for SIGTERM, which `scancel --full` sends only to the script's process group. It counts only if Slurm still has the job running.
- **A failed attempt** gave `srun` the session of its own. The signal then reached nobody, and the job ran on.
- **Cost.** One more idle process on the first node.
- **Test.** `test_sigterm_to_the_full_job_requeues_nothing`, `test_a_time_limit_by_itself_requeues_nothing`.
- **A test that it hid.** At a time limit Slurm sends SIGTERM twice (8 ms apart, without pset). The second could kill the `pset end --status 75` of `test_a_job_that_ends_with_75_at_its_time_limit_is_requeued`, whose program now ignores it. The old program shows [an open bug](slurm-second-sigterm-kills-pset-end.md).

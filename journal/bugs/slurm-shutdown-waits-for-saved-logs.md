# A shutdown failed a Slurm job, passed for its success, or left it idle

- **Found by** a model tester. It came with [the look for an end](slurm-shutdown-runs-a-finished-job-again.md).
- **Showed as** no requeue after a shutdown of all of a job's nodes; as status 0, if its ranks left at SIGTERM; and as a running job with no process, if SIGKILL followed within 1.5 s.
- **Cause.** The requeue waited for the other nodes' logs. Meanwhile the script could die, or judge the exits that the shutdown had caused, and then take that end for the program's.
- **Fix.** Unless its own node knows of an end, the script leaves the file `shut-down` and requeues at once, in 0.1 to 0.2 s. It does not exit before that. The next run reads the saved logs, and starts nothing if they have an end that is neither 75 nor by exits.
- **Cost.** A finished job whose first node lacked the end, or needed over 0.5 s to read its log, waits in the queue once more to give its status.
- **Limit.** An end by exits counts only if the first node had it before its SIGTERM. So a job that has just finished without `pset_end` can run again.
- **Test.** `test_a_job_runs_again_after_a_shutdown_of_all_its_nodes`, `test_a_shutdown_is_no_success_for_a_job_that_may_not_be_requeued`, `test_the_requeue_after_a_shutdown_waits_for_nothing`.
- **A test that changed.** `test_a_finished_job_does_not_run_again_though_its_first_node_lacks_the_end` allows the requeue. It still demands a failure, and that nothing begins again.

# A shutdown just after the finish, or the loss of a job's only node, ran the job again

- **Found by** a model tester.
- **Showed as** a second run of a finished job, if its first node was shut down within 0.3 s of the last exit. A job whose only node was set down after `pset_end` ran again too, which was a known issue.
- **Cause.** The next run looked only for an end, which comes 0.3 s after the exits, and only if the script had noted a shutdown.
- **Fix.** A first node that has been set down leaves a mark too, and after either mark the next run judges by the saved logs. `pset status --is finished` tells from a log whether all tasks had exited with 0 before any signal. It also reads the entries whose commit a killed daemon had not recorded.
- **A failed attempt** judged every run whose script had not come to its end. The script does come to its end when its only node is set down. And a preempted program that saves and calls `pset_end` would have passed for finished.
- **Cost.** Such a run reads up to five logs once more. Exits that no saved log has are still unseen.
- **Test.** `tests/cases/known/shutdown-after-the-finish-reruns-a-slurm-job`, and `test_a_job_whose_only_node_is_set_down_as_it_writes_results_does_not_run_again`.

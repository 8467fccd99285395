# A shutdown just after the finish, or the loss of a job's only node, ran the job again

- **Found by** a model tester.
- **Showed as** a second run of a finished job, if its first node was shut down within 0.3 s of the last exit. A job whose only node was set down after `pset_end` ran again too, which was a known issue.
- **Cause.** The next run looked only for an end, which comes 0.3 s after the exits, and only if the script had noted a shutdown.
- **Fix.** The script marks each run that it has judged, and the next run judges any other by its saved logs. `pset status --is finished` tells from a log whether all tasks had exited with 0 before any signal. It also reads the entries whose commit a killed daemon had not recorded.
- **Cost.** A run after a preemption reads up to five logs once more. Exits that no saved log has are still unseen.
- **Test.** `tests/cases/known/shutdown-after-the-finish-reruns-a-slurm-job`, and `test_a_job_whose_only_node_is_set_down_as_it_writes_results_does_not_run_again`.

# `pset wait` gave the status of a local cluster's last run, or its next

- **Found by** a model tester of the operator's tools, with `pset run` twice in one directory.
- **Showed as** 0 for a job that failed with 7. Begun in an empty directory, it missed the whole job.
- **Cause.** For a cluster it kept no identity, gave no new run time to come, and decided only once that the directory was one.
- **Fix.** It keeps to the first run that it sees before its end, and follows that into `previous/`. On an ended cluster it waits for a new run as on a daemon's directory.
- **Tests.** `test_wait_keeps_to_its_run_when_the_next_takes_the_directory`, `test_wait_follows_a_run_that_begins_just_after_it`, seen to fail without the fix in every case.
- **Cost.** 5 s on an ended cluster, unless `--patience 0` is given.
- **Later.** It also gave a new job 5 s in `previous/`, where none can begin, and then followed the next run to be put there. It now answers at once there (`test_up_refuses_a_running_cluster_and_keeps_the_last_job`, seen to fail).

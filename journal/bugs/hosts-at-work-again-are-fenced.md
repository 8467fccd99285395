# A job's first fence command was run for hosts that were lost long before

- **Found by** a model tester, in an upgrade.
- **Showed as** a command that was given hosts which were at work again.
- **Cause.** The log listed every lost node as unfenced, also while no launcher had a command, and only a command could clear the list.
- **Fix.** Each daemon logs whether its launcher has a command. An entry names nodes for the fence only while such a launcher is in the job, and the first of them clears what an older log has left.
- **Cost.** A fence that is still due when the daemons are upgraded from 0.7.0 is forgotten.
- **Tests.** `test_a_host_that_was_lost_before_the_job_had_a_command_is_not_fenced`, `Unfenced.TheJobsFirstCommandIsNotRunForTheLossesOfAnOlderLog`.

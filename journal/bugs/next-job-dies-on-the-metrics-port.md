# The next job's daemons exited because the last job's had the port for metrics

- **Found by** a model tester of the operator's tools.
- **Cause.** A start waited only for the folder and the job's own port, which differ between named jobs.
- **Fix.** It waits as long for this one.
- **Test.** `test_the_next_job_waits_for_the_port_of_the_metrics`, seen to fail.
- **Cost.** A port that is taken for good is reported after 17 s.

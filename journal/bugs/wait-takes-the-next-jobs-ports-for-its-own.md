# Beside an emptied daemon, `pset wait` took the next job's ports for its own job's

- **Found by** a model tester of the operator's tools, with two jobs in a row on one `--port`. It never gave up.
- **Cause.** It checked whose daemon listens only if its own knew the job.
- **Fix.** It also does so once its daemon has been told of that job's end.
- **Test.** `test_the_next_job_on_the_same_ports_does_not_pass_for_that_daemons_peers`, seen to fail without the fix.
- **Left.** A daemon that was told nothing may be the first of a job that waits for those ports, so there it waits on.

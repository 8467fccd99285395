# An outage of a retired first node failed the job

- **Found by** a model tester.
- **Showed as** status 1 after 30 s.
- **Cause.** `pset wait` took the silence for the daemons' loss.
- **Fix.** Without a daemon, the script waits until Slurm answers, and asks again.
- **Cost.** A job that has lost all daemons ends 30 s later.
- **Test.** `test_an_outage_of_a_retired_first_node_ends_no_job`.

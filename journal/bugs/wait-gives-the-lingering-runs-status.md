# `pset wait` gave the last run's status while the next waited for its daemons

- **Found by** a model tester of [the fix for a cluster's runs](wait-mixes-up-a-clusters-runs.md).
- **Showed as** 0 from `pset run & pset wait` for a run that failed with 7, if the last job had lost a daemon.
- **Cause.** That job's other daemons stay for 15 s, and the new run waits for them. `pset wait` gave it only 5 s to show.
- **Fix.** A new run holds a lock on the cluster's folder until it has set the last one aside. `pset wait` waits while that is held, and fails if it outlasts `--patience`.
- **Test.** `test_wait_follows_an_up_that_waits_for_them`, seen to fail without the fix.
- **Cost.** None.

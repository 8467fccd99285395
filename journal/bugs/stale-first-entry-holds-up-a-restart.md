# The first entry of a failed `pset init` kept the real job from restarting

- **Found by** a model tester.
- **Showed as** a job that waited for a running node. That node had dropped out of an init with a first entry that reached nobody, and a second init had begun the job without it.
- **Cause.** A daemon gave up such a log only for another run's Beat. After a restart of half of the daemons, that run has no coordinator without this node's answer.
- **Fix.** It also does so for a candidate's report that a majority holds that run's log. A pre-vote would not do: one folder that is left from an old run sends those too.
- **Test.** `test_a_first_entry_that_reached_nobody_does_not_hold_up_a_later_run`.
- **Cost.** None.
- **Open,** as a model tester found: if two failed inits have half of the nodes each, neither gives way. No fix was tried. `test_two_failed_inits_leave_a_job_or_room_for_one` is expected to fail.

# The drill passed a job that a power cut had left down

- **Showed** once in CI, in `test_the_same_power_cut_breaks_a_promise_when_syncs_do_nothing`. That run's disks were not kept.
- **Cause.** Without syncs, the kernel may have written back only a minority of the logs. The job then rightly waits for `pset recover`. The run ended 9.9 s after the restart,
  inside the limit of 10 s, so the drill passed it. With six of ten logs emptied on purpose, it passed with 0 of 166 versions read back.
- **Fix.** A job that has a majority after a power cut, and has answered no 'latest' by the end, breaks `catch_up`. The first test is unchanged.
- **Test.** `test_a_job_that_stays_down_after_a_power_cut_does_not_pass`.
- **Wrong guess.** [The rule for stale folders](stale-folder-spreads.md). It holds a copy back only while no majority has the log, and a restart needs that majority anyway:
  0.4.0 has no such rule, and stays down too.
  With working syncs every admitted daemon has its log. With four of ten logs emptied as well, the job came back in 0.9 s with all 456 versions.

# The drill passed a job that a power cut had left down

- **Showed** once in CI, in `test_the_same_power_cut_breaks_a_promise_when_syncs_do_nothing`. That run's disks were not kept.
- **Likely cause.** Without syncs the logs are mostly lost, and the job rightly stays down. The drill reported that 10 s after the last machine was back, at 18.5 to 18.7 s of a run that ends at 21 s.
  If a busy machine brought the power back 2.5 s later, the run passed with no version read back. A shorter run shows the same.
- **Fix.** A job that has a majority after a power cut, and has answered no 'latest' by the end, breaks `catch_up`. The first test is unchanged.
- **Test.** `test_lost_logs_fail_a_run_that_ends_soon_after_the_power_is_back`.
- **Wrong guess.** [The rule for stale folders](stale-folder-spreads.md). It holds a copy back only while no majority has the log, and a restart needs that majority anyway:
  0.4.0 has no such rule, and stays down too with six of ten logs emptied.
  With working syncs every admitted daemon has its log. With four of ten logs emptied as well, the job came back in 0.9 s with all 456 versions.

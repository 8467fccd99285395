# pset run stayed while all members slept until a repair

- **Found by** a model's review.
- **Showed as** a hang after a task's exit, with no spare.
- **Cause.** Only a stuck meeting was an obstacle.
- **Fix.** A standstill is one too, as for `pset wait --stall`.
- **Cost.** Members that all have a thread in `pset_wait` beside a vacancy, and use next to no CPU for `--patience`, are ended.
- **Test.** `test_pset_run_ends_a_job_whose_members_all_sleep_until_a_repair`.

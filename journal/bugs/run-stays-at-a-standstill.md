# pset run stays while all members sleep until a repair (open)

- **Found by** a model's review.
- **Shows as** a hang after a task's exit, with no spare.
- **Cause.** Only a stuck meeting is an obstacle.
- **A failed attempt.** A standstill counted too, as for `pset wait --stall`. A model tester then lost a working job with no fault: its rank had a thread in `pset_wait`, and a child that computed. That is worse, so it was undone.
- **Test.** `test_pset_run_ends_a_job_whose_members_all_sleep_until_a_repair`, expected to fail.

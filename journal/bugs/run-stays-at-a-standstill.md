# pset run stayed while all members slept until a repair

- **Showed as** a hang after a task's exit, with no spare.
- **Cause.** Only a stuck meeting was an obstacle.
- **A failed attempt.** Any standstill counted too, as for `pset wait --stall`. A model tester then lost a working job with no fault: its rank had a thread in `pset_wait`, and a child that computed.
- **Fix.** `pset run` is the tasks' parent, so it can look. A standstill counts if every member is one of its own programs, with one thread, no child, and nothing else in its session but its wrappers. Nothing can then be at work.
- **A second mistake.** A wait with a timeout counted too, so a job that took a sample between such waits was ended. A vigil now says whether its wait has one. `pset wait --stall` still counts both kinds.
- **Left.** A sleeper with further threads, such as those of a numerical library, may be working for all that anybody can see. `pset wait --stall` ends such a job.
- **Tests.** `test_pset_run_ends_a_job_whose_members_all_sleep_until_a_repair`, and its controls `test_pset_run_lets_work_go_on_beside_a_sleeper` and `test_pset_run_lets_a_member_work_between_waits_that_time_out`.

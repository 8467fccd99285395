# A second job's process works in a running job of the same name, hosts and folder

- **Found by** a review, and then shown by a model tester.
- **Showed as** a process that took a vacant rank, and went on after its own daemon was refused.
- **Cause.** Nothing that it brings differs from what the first job's processes bring.
- **Fix.** With `PSET_JOB_ID` it is refused. Without, this stays open. Take two runs. In one, an operator starts a process to fill a vacancy, and a wrapper later starts `psetd` again by mistake. In the other, a second job starts the same two commands with the same variables. The process must stay in the first and never join in the second, and every byte that pset sees is equal. To demand the id of all processes would forbid starting them before `pset init`, as the manual allows.
- **Cost.** None.
- **Test.** `test_whoever_has_another_runs_id_is_kept_out_of_a_running_job`; `test_a_process_that_is_long_before_its_refused_daemon_leaves_the_job_of_that_name` is expected to fail.

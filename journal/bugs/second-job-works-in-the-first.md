# A second job's process works in a running job of the same name, hosts and folder

- **Found by** a review, and then shown by a model tester.
- **Showed as** a process that took a vacant rank, and went on after its own daemon was refused.
- **Cause.** Nothing that it brings differs from what the first job's processes bring.
- **Fix.** With `PSET_JOB_ID` it is refused. Without, this stays open. Take two runs. In one, an operator starts a process to fill a vacancy, and a wrapper later starts `psetd` again by mistake. In the other, a second job starts the same two commands with the same variables. The process must stay in the first and never join in the second, and every byte that pset sees is equal. To demand the id of all processes would forbid starting them before `pset init`, as the manual allows.
- **The safer answer.** A second job's processes ask for ranks that the first job's have had. So such a process now leaves when a daemon is refused after it has attached, however much later. It has worked in the first job until then. One with an unused rank, or that attaches after the refusal, still stays.
- **Cost.** In the first of those two runs the process leaves too, unless it has `PSET_JOB_ID` or [the cluster is a local one](second-daemon-ends-a-restarted-rank.md). The daemon looks at its folder once a second.
- **Test.** `test_whoever_has_another_runs_id_is_kept_out_of_a_running_job`, `test_a_process_whose_rank_was_taken_leaves_whenever_a_second_daemon_is_refused`; `test_a_process_that_is_long_before_its_refused_daemon_leaves_the_job_of_that_name` is expected to fail.

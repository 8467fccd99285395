# A vacancy on added nodes failed a Slurm job in 10 s

- **Found by** a model tester.
- **How it showed.** The first job's own tasks had all exited. An added node failed, and the job ended with 1 and no requeue.
- **Cause.** The script's `pset end --by-exits` judged the stall, with its own patience.
- **Fix.** It leaves stalls to `pset wait --stall`.
- **Cost.** None.
- **Test.** `test_a_vacancy_on_added_nodes_is_a_stall_though_the_first_tasks_have_all_exited` in `tests/slurm`.

# Failures that a wrapper hides (open)

Models' tests and reviews found these. Each gives 0 where a rank has failed. Each has a sound twin in which pset sees the same starts, signals and statuses, and which must get 0.
The twins were worked out by reading, and not run side by side. [The rule](../one-verdict.md) has more, and the attempts that failed.

| Expected failure | Run that should fail | Its twin |
| --- | --- | --- |
| `test_a_model_that_leaves_no_trace_fails_the_job` | `python3 model.py; echo done`, which fails before it imports MPI | `python3 probe.py; echo done` in a job without MPI, where 1 means "not here" |
| | `model; ./post`, where `model` is not on `PATH` | `module load x; ./post` on a node without modules |
| | `./pre; ./model >no/log; echo done` | `./pre; date >no/log; echo done`. The shell fails before it shows the command |
| `test_a_job_has_not_succeeded_before_its_detached_model_starts` | `./pre; setsid sh -c 'sleep 600; ./model' &` | The same with an agent that stays for good. To wait for it would hang that job |
| `test_a_brief_static_mpi_that_never_calls_fails_behind_a_static_wrapper[behind-a-shell]` | A stripped static wrapper's child runs MPI alone, and exits with 0 | Its child is `true`. No code of pset's runs in either |
| `test_bash_hides_no_failed_start_of_a_tasks_program[second-import]` | A second Python fails before it imports pset | A plot of the results fails, as the script allows |
| `test_a_second_program_that_is_killed_from_outside_has_crashed[SIGTERM]` | An operator's `killall` ends a second model before `MPI_Init`, or it exits with 143 | The wrapper's own `killall` ends a monitor, which may trap that and exit with 143. [A fix](terminated-second-program-passes-for-a-monitor.md) failed on it |
| `test_a_missing_step_counts_while_the_program_runs[name]` | `./model & step; wait` | `./model & nvidia-smi; wait` on a node without GPUs |
| `test_no_wrapper_hides_a_failure_of_another_language_before_libpset_is_loaded` | The model's script exits with 1 before it loads libpset | A tolerated tool in that language does |
| `test_a_program_that_alone_was_told_to_stop_has_not_finished[static]` | A static program takes SIGTERM, and exits with 0 | It finishes. Only a tracer would see the signal, and that shuts out debuggers |

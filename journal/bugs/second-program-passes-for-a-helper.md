# A second program's early failure passed for a helper's

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0 when one of two programs that ran at once failed before `MPI_Init`.
- **Cause.** Only the order of the reports told helpers from programs, since a parent may be gone when the launcher looks.
- **Fix.** A process with MPI reports its ancestors. It is the wrapper's if they lead to the rank's first process past no program. Its failure counts once the model has exited, unless it is by SIGTERM, SIGINT or SIGHUP, with which scripts end their monitors, or by [a rank's own SIGKILL](killed-second-program-passes-for-a-monitor.md).
- **Cost.** Up to 14 reads in `/proc` at each start of a program with MPI. A tool with MPI calls that may fail beside the model needs `--trust-wrapper`: [the two are twins](../one-verdict.md), and the false 0 was worse.
- **Test.** `test_a_second_programs_early_failure_counts_while_the_first_runs`, `test_a_first_programs_early_failure_counts_while_the_second_runs`.

# A failure without the preloaded library gave 0

- **Found by** a model tester.
- **Showed as** 0 for `env -u LD_PRELOAD` before a script on `PATH`, `nice`, or a model that failed before `MPI_Init`.
- **Cause.** Only a shell, or a script named by its path, made pset blind.
- **Fix.** The command is looked for on `PATH`, and counts unless it has no MPI and imports no call that starts a program. A stripped static starter is still missed.
- **Cost.** Without MPI, `env -u LD_PRELOAD python3` needs `--trust-wrapper`.
- **Test.** `test_what_may_hide_a_failure_gives_0_only_if_the_wrapper_is_trusted`.

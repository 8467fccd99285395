# A job got 0 though its program never ran

- **Found by** expected failures among the tests, and by a model tester.
- **Showed as** 0 for `./model; echo done` without that file, for a model that a detached shell started 3 s later, and for a static MPI behind `env -u LD_PRELOAD`.
- **Cause.** With no news of a program, the wrapper's 0 counted.
- **Fix.** A shell tells of a command that it could not run; dash shows that only by its complaint. Until a rank has called `MPI_Init`, what has detached gets `--linger` like any leftover, and a script without the preloaded library gives 74.
- **Cost.** Their sound twins need `--trust-wrapper`. See [one verdict](../one-verdict.md).
- **Tests.** `test_what_may_hide_a_failure_gives_0_only_if_the_wrapper_is_trusted`, `test_a_model_that_detaches_and_starts_late_is_waited_for`.

# A task's missing step gave 0 while its program ran

- **Found by** a model's review.
- **Showed as** status 0 for `./model & ./missing; wait`.
- **Cause.** It was taken for the program's own probe.
- **Fix.** Its ancestors decide. Still open: a name that is not on `PATH` is the twin of a monitor's missing `nvidia-smi`, and a script that fails before it loads libpset is the twin of a tolerated tool.
- **Cost.** A wrapper that tolerates it needs `--trust-wrapper`.
- **Test.** `test_a_missing_step_counts_while_the_program_runs`.

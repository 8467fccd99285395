# A tool's success overwrote the model's failure

- **Found by** a model tester.
- **Showed as** `./model; ./tool --version` giving 0, where both have MPI calls and the model failed before `MPI_Init`.
- **Cause.** Only the last death was kept.
- **Fix.** The first failure is the rank's.
- **Cost.** A wrapper that tolerates a failed trial run needs `--trust-wrapper`.
- **Tests.** `test_a_job_ends_as_it_was_staged`, `Verdict.EachDrawnScriptEndsAsItWasStaged`.

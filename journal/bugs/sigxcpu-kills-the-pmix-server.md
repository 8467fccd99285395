# A scheduler's SIGXCPU killed pset-pmix

- **Found by** a model tester of the launcher.
- **Cause.** It had its own, shorter list of signals to ignore.
- **Fix.** Every helper starts with all signals blocked.
- **Test.** `test_a_warning_to_every_process_spares_the_pmix_server`. It fails on the programs of 0.3.0.

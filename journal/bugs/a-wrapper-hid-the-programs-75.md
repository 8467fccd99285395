# A wrapper's death hid its program's request for a requeue

- **Showed.** All launchers got SIGTERM, and each program saved its state and exited with 75. Behind `sh -c`, the job stayed open and never got 75.
- **Cause.** The signal killed the shell first, and that settled the rank's status.
- **Fix.** Once its ranks are gone, a launcher also looks at how their MPI programs exited.
- **Test.** `test_a_programs_75_counts_though_the_signal_has_killed_its_wrapper`.

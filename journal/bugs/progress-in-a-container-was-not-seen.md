# Progress in a container was not seen

- **Showed.** In a user namespace `pset_progress()` failed, and `--progress-limit` killed sound worlds as hung.
- **Cause.** The call opens the launcher's memory through `/proc/PID/fd`, which the kernel refuses across user namespaces.
- **Fix.** It then sends its calls to the launcher's socket, at most ten a second. An inherited descriptor would not do, since wrappers close those.
- **Test.** `test_one_ranks_progress_keeps_the_world_until_it_stops[call-in-a-container]`.

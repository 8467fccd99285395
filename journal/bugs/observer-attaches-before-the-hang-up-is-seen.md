# An observer attached to a dead job before the library's thread had run

- **Found by** `test_a_handle_to_a_dead_job_does_not_keep_an_attach_from_the_next`, on busy cores.
- **Showed as** `UNREACHABLE` from an attach that should have joined the next job. A blocking attach gave `OK` for the dead job.
- **Cause.** Only the library's thread notices a hang-up. Until it had, an observer that shared an old handle's link took the dead daemon's welcome for its own.
- **Fix.** An attach looks at the socket itself, which costs one system call.
- **Test.** `test_no_observer_attaches_to_a_dead_job_before_the_librarys_thread_has_run`, which fails without it.

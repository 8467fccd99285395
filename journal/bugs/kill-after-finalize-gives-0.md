# A kill after `MPI_Finalize` gave 0 on every kernel, behind a static wrapper

- **Cause.** The known issue said "before Linux 6.15", but only tasks' supervisors had pidfds. The launcher had none.
- **Fix.** It opens one for a wrapped program at `MPI_Init`, and asks it if nobody has told of the death.
- **Test.** `test_a_kill_after_finalize_is_seen_behind_a_static_wrapper`. [Older kernels can't tell](limits-of-the-launcher.md).

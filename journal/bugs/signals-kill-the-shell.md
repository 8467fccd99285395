# A warning restarted the world, and SIGTERM left no grace

- **Found by** a model tester of the launcher, with `--program`.
- **Cause.** Signals went to the whole process group. The shell in front died, counted as the rank, and what it had started was
  killed at once.
- **Fix.** A warning goes to the MPI program and to processes that catch or ignore it. The grace lasts while anything in the
  rank's session lives.
- **Test.** `test_signals_pass_the_shell_in_front_of_a_program`. It fails on the programs of 0.3.0.
- **Cost.** A helper that ignores SIGTERM uses up the whole grace.
- **Wrong turns.** `exec` for simple commands would have left wrappers and `cd x && ./model` as they were. "Catches it" was not
  enough either: bash with a trap on EXIT catches every deadly signal, and then dies.
- **Found in the fix** by a second model tester. SIGTERM missed a program behind `timeout`, which has a process group of its
  own; it now goes to every group of the session. And bash with traps on both EXIT and the warning no longer got the warning;
  /proc can't tell the two apart, so the script is searched for the signal's name (`test_a_wrappers_own_trap_gets_a_warning`). That
  missed a trap in a sourced file, and took any mention for a trap, so bash's own table is now read, and the script only if that fails.

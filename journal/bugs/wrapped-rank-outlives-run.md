# Wrapped ranks outlived a killed `pset run`

- **Found by.** A model tester.
- **Showed.** After SIGKILL or SIGQUIT they still wrote their files 15 s later.
- **Cause.** The kernel's signal for a parent's death reaches only its own children, and SIGQUIT was not caught.
- **Fix.** It is caught. Each task's process group, and each program's, is tied to the supervisor as the launcher's are
  to the warden.
- **Cost.** Two descriptors for each group. Groups beyond an eighth of the limit on open files get no tie.
- **Test.** `test_no_wrapped_program_outlives_pset_run`.

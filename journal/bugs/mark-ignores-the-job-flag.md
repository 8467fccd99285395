# A refused daemon's mark ignored `--job`

- **Found by** a model tester of the fix for unnamed jobs.
- **Showed.** With `psetd --job A`, and `PSET_JOB=A` only for the rest, a second job's process entered the first, and a rerun's `pset wait` gave the old status.
- **Cause.** The mark had only the name from the daemon's environment.
- **Fix.** It has both.
- **Test.** `test_a_refused_daemon_keeps_out_callers_with_the_name_of_its_flag`, seen to fail.

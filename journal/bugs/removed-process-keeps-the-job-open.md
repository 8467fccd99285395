# A process that was taken out of its sets kept a finished job open (partly open)

- **Found by** a model tester of the operator's tools, after `pset publish replace`. That process waited in `pset_rebuild`, and neither `pset wait --stall` nor `pset run` ended.
- **Cause.** Any live process but a spare counted as at work.
- **Fix.** For `--stall`, a job whose sets hold no process has no member, whoever else is attached.
- **Test.** `Wholeness.OneThatWasTakenOutDoesNotKeepAFinishedJobOpen`, seen to fail without the fix.
- **Open** for `pset run`, and in a job that has deleted a set, whose last members may work on. The wait is inside the library, so nothing tells it from work.
  A worker may take itself out and then write the results, and `pset run` would kill it and exit with 0. `test_a_job_ends_with_only_a_process_left_that_was_taken_out` is expected to fail.

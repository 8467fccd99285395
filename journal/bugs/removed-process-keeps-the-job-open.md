# A process that was taken out of its sets keeps a finished job open (open)

- **Found by** a model tester of the operator's tools, after `pset publish replace`. That process waited in `pset_rebuild`, and neither `pset wait --stall` nor `pset run` ended.
- **Cause.** Any live process but a spare counts as at work. Its wait is inside the library, so nothing tells it from work.
- **Tried.** For `--stall`, a job whose sets held no process had no member, whoever else was attached. A model tester then had a worker take itself out and write the results:
  `pset wait` gave 1 meanwhile, and a batch script would have killed it. That is worse than the wait, so it was undone. `Wholeness.OneThatWasTakenOutMayStillBeAtWork` guards it.
- **Test.** `test_a_job_ends_with_only_a_process_left_that_was_taken_out` is expected to fail.

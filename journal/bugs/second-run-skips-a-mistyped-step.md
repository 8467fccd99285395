# A second run skipped a mistyped step, and the job got 0

- **Found by** a model tester. It took a spare, a step that runs only once, and no fault.
- **Cause.** A failed start in the first world was tried again on a spare, and the script took that for a restart.
- **Fix.** That part of [the fix](failed-start-on-one-node-ends-the-job.md) is undone. Keeping `PSET_RESTARTS` at 0 would not help a script that leaves a file, nor asking the other members a step of one rank.
- **Cost.** One node without the program ends a job in its first world again.
- **Test.** `test_a_mistyped_step_is_not_skipped_by_a_second_run`.

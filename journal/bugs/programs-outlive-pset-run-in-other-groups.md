# Programs outlived a killed `pset run`

- **Found by** a model's review, and then staged in a test.
- **Showed as** a program under `timeout` that went on writing. So did those beyond an eighth of the file limit.
- **Cause.** The kernel kills only the groups that were tied, and each tie takes descriptors.
- **Fix.** A child, `pset-sweeper`, kills all in the tasks' sessions when its socket closes. The ties stay, for a kill of both.
- **Cost.** One idle process for each `pset run` or `pset task`.
- **Test.** `test_no_program_that_has_yet_to_attach_outlives_pset_run`.

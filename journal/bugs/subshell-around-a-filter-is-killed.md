# A subshell around a filter is killed before its last step (open)

- **Found by** a model fixer of the launcher, by reading, and shown by a model reviewer: after `(cat p | filter >part; mv part whole) &` the job ends with 0, and there is no `whole`.
- **Cause.** The filters get their grace. The subshell that waits for them reads no pipe, so it is killed like any leftover that sleeps.
- **Open.** No fix was tried, for lack of time. One could spare a filter's ancestors, but a monitor's loop around a pipeline is one too, and would then hold up the end and give 74.
- **Test.** `test_a_subshell_may_have_more_to_do_after_its_filter` is expected to fail. It passes if the wrapper waits.

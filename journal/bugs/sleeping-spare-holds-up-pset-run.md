# `pset run` never ended while a spare slept in a finished rank

- **Found by** a model tester.
- **Showed as** a job that ran on after `--patience`.
- **Cause.** The spare counted as a member, and came to no meeting that could be stuck.
- **Fix.** After an exit, the rule for an end by exits is tried once in each `--patience`.
- **Cost.** A replay of the log that often.
- **Test.** `test_a_spare_that_sleeps_in_a_finished_rank_does_not_hold_up_pset_run`.

# An end by exits waited for ever for a blocked spare

- **Found by** a model tester.
- **Showed as** no end, after both ranks had failed and one spare waited at a meeting for the other rank.
- **Cause.** Every live member counted as working.
- **Fix.** The job ends once every worker has waited for `--patience` at a meeting that lacks only vacant ranks.
- **Cost.** A spare that comes later than that finds the job ended.
- **Test.** `test_a_spare_that_waits_for_a_vacant_rank_does_not_put_off_the_end_for_ever`.

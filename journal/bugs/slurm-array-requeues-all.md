# One member of a job array requeued all of them

- **Found by** a model tester of the connectors. A finished member ran again, and a running one was killed.
- **Cause.** One member's `SLURM_JOB_ID` is also the array's.
- **Fix.** The script names itself as `ARRAY_TASK`.
- **Test.** `tests/slurm`: `test_only_the_member_of_an_array_that_asks_for_it_is_requeued`.
- **Cost.** None.

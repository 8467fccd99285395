# A Slurm job took the success of an old job with its id

- **Found by** a model tester of the fix for a success that is requeued twice.
- **Showed as** status 0, with nothing run.
- **Cause.** The script looked at every run's folder, and not only at earlier runs'.
- **Fix.** It looks only at those.
- **Test.** `test_the_success_of_an_old_job_with_the_same_id_counts_for_nothing`.

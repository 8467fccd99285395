# A chained Slurm job took its submitter's restart count and array

- **Found by** a model tester.
- **Showed as** a job that nobody requeued, or whose requeue failed at `mkdir`.
- **Cause.** Slurm sets `SLURM_RESTART_COUNT`, `SLURM_ARRAY_*` and `SLURM_HET_SIZE` only where they apply, and `sbatch` passes the submitter's on.
- **Fix.** The script asks `scontrol`, and unsets the rest, with pset's own variables of a rank.
- **Cost.** One more call to Slurm at the start.
- **Test.** `test_a_job_is_requeued_whatever_it_inherits_from_the_job_that_submitted_it`, in `tests/slurm`.

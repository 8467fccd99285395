# `pset wait` gave a provisional 0 in a job that a rank had submitted

- **Found by.** A model tester.
- **Showed.** Its script got 0, and its status was 9.
- **Cause.** The variables that mark a rank's own script were inherited, and only their presence was tested.
- **Fix.** `PSET_SUPERVISED` holds the job's id, under tasks and the launcher, and is compared. The Slurm script drops
  inherited ranks.
- **Cost.** None.
- **Test.** `test_a_job_that_a_rank_has_submitted_waits_for_its_own_final_status`.

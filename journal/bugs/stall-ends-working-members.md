# `pset wait --stall` ended a job with 0 over working members

- **Found by.** A model tester.
- **Showed.** A set-up rank exited with 0 without leaving. The members of a shrinking set were killed, and the status
  was 0.
- **Cause.** The verdict skipped shrinking sets, even their live members.
- **Fix.** No [end by exits](../end-by-exits.md) while a member works. A finished rank's vacancy is no stall unless a
  worker's meeting waits for it.
- **Cost.** Such a job ends up to one `--stall` after its last exit, unless `pset end --by-exits` runs.
- **Test.** `test_a_finished_ranks_vacancy_ends_no_job_whose_members_work`.

# A program's `pset_end` gave an ensemble 0 without a world's last seal

- **Found by** a model's review.
- **Showed as** status 0 under `--flush`, although one rank of a world had sealed a checkpoint that was never committed. A job of one world gets 74 for that.
- **Cause.** A declared world's last seal was judged only at that world's own end. After `pset_end` no world has an end of its own, though all their ranks run until they finish.
- **Fix.** A world that has no end of its own is judged at the job's end, as the only world of a job is.
- **Test.** `test_a_program_that_ends_the_job_gets_0_only_with_the_last_seals_on_disk`.

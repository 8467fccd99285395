# After a second restore a world with --flush never started

- **Found by** a model tester.
- **How it showed.** The second skip drew a lower row than the first. No rank started, and nothing was printed.
- **Cause.** An index must have the highest name, and the version is part of that name. The world's own index was below the first restore's, so the resume chose again
  for ever. The restored log also brought back the names of pruned checkpoints.
- **Fix.** The first resume after a skip takes a new run number, and so does one whose index would not have the highest name. In a new run only the disk's list counts. A
  later run that the same job holds no longer passes for another job's.
- **Cost.** One more small file in `runs`, and two fields in the log.
- **Test.** `tests/cases/operator/second-restore-never-resumes` and `test_a_recovery_gives_the_job_a_new_run_in_the_folder`.

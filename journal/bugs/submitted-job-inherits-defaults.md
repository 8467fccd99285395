# A job that a rank submitted crashed in MPI_Init

- **Found by** a model tester.
- **How it showed.** The new job inherited the rank's variables, and Open MPI looked for files in the first launcher's folder, which was gone.
- **Cause.** The launcher took an earlier launcher's defaults for the user's settings.
- **Fix.** `PSET_DEFAULTS` has a digest of each default, and a launcher drops the settings that match. One that the user has changed since stays. The earlier world's own variables go too.
- **Cost.** None.
- **Test.** `test_a_job_that_a_rank_submits_gets_no_defaults_of_that_ranks_launcher`.

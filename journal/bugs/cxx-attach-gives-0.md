# A C++ attach after a failed job's end said 0

- **Found by** a model tester.
- **Showed as** `Error::job_status()` of 0 for a job that had ended with 42.
- **Cause.** `pset_attach` has no result to carry the status.
- **Fix.** The binding starts the attach and finishes it.
- **Cost.** None.
- **Tests.** `test_a_cxx_attach_after_the_end_gets_the_jobs_status`.
